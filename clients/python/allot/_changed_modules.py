"""Refuses a call that would lack a change to the program's own modules. It repairs nothing."""

import ast
import functools
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from importlib.util import resolve_name

from allot._cache_misuse import uses_in
from allot._caches import HOOK, writes_in
from allot._generators import Generators
from allot._imported import Home, namespace_of, nodes_of, own_modules
from allot._initializer import Initializer, SetUp
from allot._module_state import Path, changes, globals_of, imported
from allot._own_code import is_own_module
from allot._pickler import CACHED

_WAY_OUT = "Executor(initializer=...), which runs in each task's process"
_NO_TEXT = ast.Module([], [])


class ChangedModuleError(Exception):
    pass


def refuse_changes(reach: Generators, named: Iterable[str], set_up: SetUp | None) -> None:
    """`named` has the modules that the call's pickle imports."""
    reach.widen()
    if not (read := sorted(_read_by(reach))):
        return
    initializer = functools.cache(lambda: Initializer(set_up))
    on_peer = functools.cache(
        lambda: _imported_with(
            frozenset((*named, *reach.imported_inside, *initializer().imports)), len(sys.modules)
        )
    )
    for module, name in read:
        paths = (path for path in changes(module, name) if not _is_cache(path, reach))
        path = next(paths, None) or _changed_in_cache(module, name)
        if path and not initializer().may_change(module, name):
            raise ChangedModuleError(
                f"{module}.{'.'.join(path)} has changed since its import, and a peer imports"
                f" {module} anew; pass the value as an argument, or make the change in {_WAY_OUT}"
            )
        authors = imported(module).changed_by.get(name)
        if authors and (absent := authors - on_peer()) and not initializer().imports_by_text:
            raise ChangedModuleError(
                f"importing {min(absent)} has changed {module}.{name}, but the call does not import"
                f" {min(absent)}; import it in the function, or in {_WAY_OUT}"
            )
    for module in {module for module, _ in read}:
        for other, name in imported(module).after:
            is_taken = name in _named_at_import(_file_of(module)) and other in _imports_of(module)
            if is_taken and not initializer().may_change(other, name):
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
    name, files = path[-1], list(map(_file_of, own_modules()))
    writes = writes_in(_script(), tuple(_tree_of(each) for each in files if _has(each, name)))
    run = {function.__code__.co_name for function in reach.functions}
    if _script() is _NO_TEXT:
        run &= {HOOK}
    if not all(map(reach.has_passed, _hooked_classes())):
        run.discard(HOOK)
    if name in writes.others or not run & writes.fillers.get(name, set()):
        return False
    if writes.fillers[name] == {HOOK}:
        return True
    program = _script(), tuple(map(_tree_of, files))
    written = writes_in(*program).others
    # They may have had other values when it was filled.
    settings = {each for module in own_modules() for each in written & namespace_of(module).keys()}
    return not uses_in(*program).may_differ(name, writes, run, settings)


@functools.cache
def _has(file: str, name: str) -> bool:
    with suppress(OSError), open(file, "rb") as opened:  # noqa: PTH123
        return name.encode() in opened.read()
    return False


def _changed_in_cache(module: str, name: str) -> Path | None:
    """As by `settings().rate = 5`, where `functools.cache` keeps the settings."""
    value = namespace_of(module).get(name)
    is_filled = type(value) is CACHED and value.cache_info().currsize
    return (f"{name}()",) if is_filled and uses_in(_script(), ()).is_changed(name, [name]) else None


def _script() -> ast.Module:
    """In a notebook, it is the cells that have run."""
    main = vars(sys.modules["__main__"])
    cells = main.get("_ih")
    return _tree_of_cells(*cells) if type(cells) is list else _tree_of(main.get("__file__"))


@functools.cache
def _tree_of(file: str | None) -> ast.Module:
    return next((node for node in nodes_of(file) if isinstance(node, ast.Module)), _NO_TEXT)


@functools.lru_cache(maxsize=1)
def _tree_of_cells(*cells: str) -> ast.Module:
    tree = ast.Module([], [])
    for cell in cells:
        with suppress(SyntaxError, ValueError):
            tree.body += ast.parse(cell).body
    return tree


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
