import ast
import functools
import logging
import sys
from types import ModuleType
from typing import Any

from allot._generators import Generators
from allot._imported import Home, namespace_of, nodes_of, own_homes
from allot._own_code import codes_in, is_own_module

_CHANGERS = (
    "add append appendleft clear difference_update discard extend fill insert pop remove reverse"
    " setdefault sort subtract update"
)
_log = logging.getLogger("allot")


def warn_of_changes(reach: Generators) -> None:
    """Those in the script's text to what the call has led to."""
    script, homes = vars(sys.modules["__main__"]), functools.cache(own_homes)
    paths = _changed_paths(script.get("__file__"))
    functions = (each for each in reach.functions if paths and each.__globals__ is script)
    codes = (code for each in functions for code in codes_in(each.__code__))
    of_call = {line for code in codes for *_, line in code.co_lines()}
    for line, (first, *names) in paths:
        value: Any = script.get(first)
        # A call makes its own changes again, but on a copy if the script took the object by name.
        if line in of_call and issubclass(type(value), (ModuleType, type)):
            continue
        home = None
        while names and issubclass(type(value), ModuleType):
            home = value.__name__, names.pop(0)
            value = namespace_of(home[0]).get(home[1])
        home = home or (None if value is None else homes().get(id(value)))
        if home and is_own_module(home[0]) and reach.has_passed(home, value):
            _warn(script["__file__"], line, home)


@functools.cache
def _warn(file: str, line: int, home: Home) -> None:
    _log.warning(
        "%s:%d: in a call, the module lacks this change to %s.%s; make it inside the call,"
        " and by that full name",
        *(file, line, *home),
    )


@functools.lru_cache(maxsize=1)
def _changed_paths(file: str | None) -> list[tuple[int, list[str]]]:
    """With their lines, what it assigns to, or into, or changes by a container's method."""
    paths = []
    for node in nodes_of(file):
        if isinstance(node, (ast.Attribute, ast.Subscript)) and not isinstance(node.ctx, ast.Load):
            paths.append((node.lineno, _path_of(node)))
        elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
            path = _path_of(node.value.func)
            if path[-1] in _CHANGERS.split():
                paths.append((node.lineno, path))
    return sorted(each for each in paths if len(each[1]) > 1)


def _path_of(node: ast.expr) -> list[str]:
    if isinstance(node, ast.Subscript):
        return [*_path_of(node.value), "[]"]
    if isinstance(node, ast.Attribute):
        return [*_path_of(node.value), node.attr]
    return [node.id if isinstance(node, ast.Name) else ""]
