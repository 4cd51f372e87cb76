"""Refuses a call that would lack a change to the program's own modules. It repairs nothing."""

import ast
import functools
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib.util import resolve_name

from allot._caches import HOOK, writes_in
from allot._generators import Generators
from allot._imported import Home, namespace_of, nodes_of, own_modules
from allot._module_state import Path, changes, globals_of, imported
from allot._own_code import is_own_module

_WAY_OUT = "Executor(initializer=...), which runs in each task's process"


class ChangedModuleError(Exception):
    pass


def refuse_changes(reach: Generators, named: Iterable[str]) -> None:
    """`named` has the modules that the call's pickle imports."""
    on_peer = functools.cache(lambda: _imported_with(frozenset(named), len(sys.modules)))
    read = sorted(_read_by(reach))
    for module, name in read:
        for path in changes(module, name):
            if not _is_cache(path, reach):
                raise ChangedModuleError(
                    f"{module}.{'.'.join(path)} has changed since its import, and a peer imports"
                    f" {module} anew; pass the value as an argument, or make the change in"
                    f" {_WAY_OUT}"
                )
        if (authors := imported(module).changed_by.get(name)) and (absent := authors - on_peer()):
            raise ChangedModuleError(
                f"importing {min(absent)} has changed {module}.{name}, but the call does not import"
                f" {min(absent)}; import it in the function, or in {_WAY_OUT}"
            )
    for module in {module for module, _ in read}:
        for other, name in imported(module).after:
            if name in _named_at_import(_file_of(module)) and other in _imports_of(module):
                raise ChangedModuleError(
                    f"{other}.{name} was changed before {module} was imported, and a peer imports"
                    f" both anew; make the change and then the import in {_WAY_OUT}"
                )


def _read_by(reach: Generators) -> Iterator[Home]:
    named = {home for home in reach.named if is_own_module(home[0])}
    yield from named
    if not (named or reach.has_own_definitions):
        return
    for module in own_modules():
        is_open = module in reach.read_by_text
        for name, value in globals_of(module).items():
            if (module, name) not in named and (is_open or reach.has_passed(value)):
                yield module, name


def _is_cache(path: Path, reach: Generators) -> bool:
    """Only code that the call runs too fills it. With no script to read, only hooks count."""
    script = writes_in(str(vars(sys.modules["__main__"]).get("__file__")), is_script=True)
    files = [*filter(None, (script, *(writes_in(_file_of(each)) for each in own_modules())))]
    run = {function.__code__.co_name for function in reach.functions}
    if script is None:
        run &= {HOOK}
    if not all(map(reach.has_passed, _hooked_classes())):
        run.discard(HOOK)
    name = path[-1]
    is_filled = any(run & each.fillers.get(name, set()) for each in files)
    return is_filled and not any(name in each.others for each in files)


def _hooked_classes() -> Iterator[type]:
    for value in list(vars(sys.modules["__main__"]).values()):
        is_scripts = issubclass(type(value), type) and value.__module__ == "__main__"
        if is_scripts and any(HOOK in vars(base) for base in value.__mro__[1:-1]):
            yield value


def _file_of(module: str) -> str:
    return str(namespace_of(module).get("__file__"))


@functools.lru_cache(maxsize=64)
def _imported_with(named: frozenset[str], _loaded: int) -> set[str]:
    found, left = set(), list(named)
    while left:
        if (module := left.pop()) not in found and is_own_module(module):
            found.add(module)
            left += module.rpartition(".")[0], *imported(module).loaded, *_imports_of(module)
    return found


@functools.cache
def _imports_of(module: str) -> set[str]:
    names = set()
    for node in nodes_of(_file_of(module)):
        if isinstance(node, ast.Import):
            names |= {alias.name for alias in node.names}
        elif isinstance(node, ast.ImportFrom):
            with suppress(ImportError):
                package = namespace_of(module).get("__package__")
                base = resolve_name("." * node.level + (node.module or ""), package)
                names |= {base, *(f"{base}.{alias.name}" for alias in node.names)}
    return names


@functools.cache
def _named_at_import(file: str) -> set[str]:
    nodes = nodes_of(file)
    bodies = (part for node in nodes if isinstance(node, ast.FunctionDef) for part in node.body)
    later = {id(node) for part in bodies for node in ast.walk(part)}
    now = [node for node in nodes if id(node) not in later]
    taken = {node.name for node in now if isinstance(node, ast.alias)}
    return taken | {node.attr for node in now if isinstance(node, ast.Attribute)}
