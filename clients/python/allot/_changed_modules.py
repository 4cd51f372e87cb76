"""Refuses a call that would lack a change to the program's own modules. It repairs nothing.

What it lets through, as a cache or for an initializer, `_comparison` checks on the peer.
"""

import ast
import functools
import itertools
import secrets
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from importlib.util import resolve_name
from typing import Any, NamedTuple

from allot._cache_misuse import may_read_empty, uses_in
from allot._caches import HOOK, Function, writes_in
from allot._comparison import WAY_OUT, Expected, Hasher, cache_behind, name_of, value_at
from allot._digest import Digester, FieldPath, fields_of
from allot._generators import Generators
from allot._imported import Home, namespace_of, nodes_of, own_modules
from allot._module_state import changes, globals_of, imported
from allot._own_code import is_own_module

HASH_KEY = secrets.token_hex(16)
_INITIALIZER = "Executor(initializer=...), which runs in each task's process"
_NO_TEXT = ast.Module([], [])
# Each cache's hashes, for as long as its digest stays the same.
_hashed: dict[tuple[str, FieldPath], tuple[object, bytes]] = {}


class SetUp(NamedTuple):
    """What an executor was told about its calls' processes."""

    # The initializer, and its arguments.
    call: tuple[Callable[..., object], tuple[Any, ...]] | None = None
    fresh_modules: tuple[str, ...] = ()

    def is_fresh(self, module: str) -> bool:
        return any(f"{module}.".startswith(f"{each}.") for each in self.fresh_modules)


PLAIN = SetUp()


class ChangedModuleError(Exception):
    pass


def refuse_changes(reach: Generators, named: Iterable[str], set_up: SetUp) -> Expected | None:
    """Returns what only a peer can check. `named` has the modules that the pickle imports."""
    reach.widen()
    if not (read := sorted(home for home in _read_by(reach) if not set_up.is_fresh(home[0]))):
        return None
    packages = frozenset(module.partition(".")[0] for module in own_modules())
    expected = Expected(packages, {}, {}, [], [], [])

    def leave_to_initializer(needs: list[Any], need: object, error: str) -> None:
        if not set_up.call:
            raise ChangedModuleError(f"{error} in {_INITIALIZER}; {WAY_OUT}")
        needs.append(need)

    on_peer = functools.cache(
        lambda: _imported_with(frozenset((*named, *reach.imported_inside)), len(sys.modules))
    )
    is_cache = functools.cache(lambda module, path: _is_cache(module, path, reach))
    for module, name in read:
        for path in (*changes(module, name), *_filled_by_functools(module, name)):
            whole = tuple(itertools.takewhile(lambda each: each[0] != "[", path))
            if not is_cache(module, whole):
                error = (
                    f"{name_of(module, whole)} has changed since its import, and a peer imports"
                    f" {module} anew; pass the value as an argument, or make the change"
                )
                leave_to_initializer(expected.changes, (module, path), error)
            elif (module, whole) not in expected.caches:
                _expect_cache(module, whole, reach, expected)
        authors = imported(module).changed_by.get(name)
        for absent in sorted(authors - on_peer()) if authors else ():
            error = (
                f"importing {absent} has changed {module}.{name}, but the call does not import"
                f" {absent}; import it in the function, or"
            )
            leave_to_initializer(expected.imports, absent, error)
    for module in sorted({module for module, _ in read}):
        for other, name in sorted(imported(module).after):
            is_taken = name in _named_at_import(_file_of(module)) and other in _imports_of(module)
            if is_taken and not set_up.is_fresh(other):
                error = (
                    f"{other}.{name} was changed before {module} was imported, and a peer imports"
                    " both anew; make the change and then the import"
                )
                leave_to_initializer(expected.changes, (other, (name,)), error)
                expected.late_imports.append(module)
    return expected if expected.caches or expected.changes or expected.imports else None


def _expect_cache(module: str, path: FieldPath, reach: Generators, expected: Expected) -> None:
    name, writes = path[-1], writes_in(*_program())
    expected.depths.update({n: d for n, d in writes.depths.items() if n not in writes.others})
    if cache_behind(_holders(module, path)[-1]):
        expected.depths[name] = 1
    value = value_at(module, path, is_own_module)
    digest = Digester(is_own_module, module).of(value), dict(expected.depths)
    if _hashed.get((module, path), (None,))[0] != digest:
        hasher = Hasher(HASH_KEY, is_own_module, expected.depths)
        parts = hasher.parts(value, expected.depths.get(name, 0), {})
        _hashed[module, path] = digest, b"".join(at + part for at, part in parts.items() if part)
    run = {function.__code__.co_name for function in reach.functions}
    is_blind = not run.isdisjoint(_blind_readers(_program(), name))
    expected.caches[module, path] = _hashed[module, path][1], is_blind


@functools.lru_cache(maxsize=256)
def _blind_readers(program: tuple[ast.Module, tuple[ast.Module, ...]], name: str) -> set[str]:
    fillers = writes_in(*program).fillers.get(name, {HOOK})
    if HOOK in fillers:
        return set()
    found = set()
    for node in (node for tree in (program[0], *program[1]) for node in ast.walk(tree)):
        if isinstance(node, ast.Lambda):
            title, body = "<lambda>", [ast.Expr(node.body)]
        elif isinstance(node, Function) and node.name not in (*fillers, "__init__"):
            title, body = node.name, node.body  # type: ignore[assignment]
        else:
            continue
        if may_read_empty(list(body), name, fillers):
            found.add(title)
    return found


def _holders(module: str, path: FieldPath) -> list[object]:
    """The objects on the way to a part, and that part."""
    found = [namespace_of(module).get(path[0])]
    for name in path[1:]:
        found.append((fields_of(found[-1], is_own_module) or {}).get(name))
    return found


def _filled_by_functools(module: str, name: str) -> Iterator[FieldPath]:
    value = namespace_of(module).get(name)
    members = fields_of(value, is_own_module) if issubclass(type(value), type) else None
    for path, each in ((name,), value), *(((name, n), v) for n, v in (members or {}).items()):
        cached = cache_behind(each)
        if cached and is_own_module(str(cached.__module__)) and cached.cache_info().currsize:
            yield path


def _program() -> tuple[ast.Module, tuple[ast.Module, ...]]:
    return _script(), tuple(_tree_of(_file_of(each)) for each in own_modules())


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


def _is_cache(module: str, path: FieldPath, reach: Generators) -> bool:
    """Only code that the call runs too fills it. With no script to read, only hooks count."""
    name, files = path[-1], list(map(_file_of, own_modules()))
    *owners, value = _holders(module, path)
    if cache_behind(value) and not changes(module, path[0]).count(path):
        # As by `settings().rate = 5`.
        return not uses_in(_script(), ()).is_changed(name, [name])
    writes = writes_in(_script(), tuple(_tree_of(each) for each in files if _has(each, name)))
    members = (vars(base).get(name) for owner in owners[-1:] for base in type(owner).__mro__)
    if functools.cached_property in map(type, members):
        return name not in writes.others
    run = {function.__code__.co_name for function in reach.functions}
    if _script() is _NO_TEXT:
        run &= {HOOK}
    if not all(map(reach.has_passed, _hooked_classes())):
        run.discard(HOOK)
    if name in writes.others or not run & writes.fillers.get(name, set()):
        return False
    if writes.fillers[name] == {HOOK}:
        return True
    program = _program()
    written = writes_in(*program).others
    # They may have had other values when it was filled.
    settings = {each for module in own_modules() for each in written & namespace_of(module).keys()}
    return not uses_in(*program).may_differ(name, writes, run, settings)


@functools.cache
def _has(file: str, name: str) -> bool:
    with suppress(OSError), open(file, "rb") as opened:  # noqa: PTH123
        return name.encode() in opened.read()
    return False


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
