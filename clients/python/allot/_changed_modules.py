"""Refuses a call that would lack a change to the program's own modules. It repairs nothing.

A filled cache counts as a change too. What is left to an initializer, `_comparison` checks on
the peer.
"""

import ast
import functools
import itertools
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from importlib.util import resolve_name
from typing import Any, NamedTuple

from allot import _checks
from allot._comparison import Expected, name_of, way_out
from allot._generators import Generators
from allot._imported import Home, namespace_of, nodes_of, own_modules
from allot._module_state import changes, globals_of, imported
from allot._own_code import is_own_module

_INITIALIZER = "Executor(initializer=...), which runs in each task's process"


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
    expected = Expected(packages, [], [], [])

    def leave_to_initializer(needs: list[Any], need: object, module: str, error: str) -> None:
        if not set_up.call:
            raise ChangedModuleError(f"{error} in {_INITIALIZER}; {way_out(module)}")
        needs.append(need)

    on_peer = functools.cache(
        lambda: _imported_with(frozenset((*named, *reach.imported_inside)), len(sys.modules))
    )
    for module, name in read:
        for path in changes(module, name):
            whole = tuple(itertools.takewhile(lambda each: each[0] != "[", path))
            error = (
                f"{name_of(module, whole)} has changed since its import, and a peer imports"
                f" {module} anew; pass the value as an argument, or make the change"
            )
            leave_to_initializer(expected.changes, (module, path), module, error)
        authors = imported(module).changed_by.get(name)
        for absent in sorted(authors - on_peer()) if authors else ():
            error = (
                f"importing {absent} has changed {module}.{name}, but the call does not import"
                f" {absent}; import it in the function, or"
            )
            leave_to_initializer(expected.imports, absent, module, error)
    for module in sorted({module for module, _ in read}):
        for other, name in sorted(imported(module).after):
            is_taken = name in _named_at_import(_file_of(module)) and other in _imports_of(module)
            if is_taken and not set_up.is_fresh(other):
                error = (
                    f"{other}.{name} was changed before {module} was imported, and a peer imports"
                    " both anew; make the change and then the import"
                )
                leave_to_initializer(expected.changes, (other, (name,)), other, error)
                expected.late_imports.append(module)
    return expected if expected.changes or expected.imports else None


def checks_of_modules(reach: Generators, set_up: SetUp) -> list[_checks.Check]:
    """For what a peer's import makes otherwise than the program has it, though nothing changed."""
    found: list[_checks.Check] = []
    for module, name in sorted(set(_read_by(reach))):
        if not set_up.is_fresh(module) and name in (namespace := namespace_of(module)):
            generators, order = _survey(module, name, namespace[name])
            if any(id(each) not in reach.snapshots for each in generators):
                found.append((_checks.draws_in, module, name))
            if order:
                found.append((_checks.same_order, module, name, *order))
    return found


def _survey(module: str, name: str, value: object) -> tuple[list[object], Any]:
    """Once for each global, as any later change is refused or is the initializer's."""
    surveys = imported(module).surveys
    if surveys.get(name, (None,))[0] != id(value):
        sources = filter(is_own_module, _imported_with(frozenset([module]), len(sys.modules)))
        packages = frozenset(each.partition(".")[0] for each in own_modules())
        # A set's order differs by process.
        may_differ = any(map(_makes_sets, map(_file_of, sources)))
        orders = may_differ and _checks.orders_in(value, packages)
        surveys[name] = id(value), (_checks.generators_in(value), orders and (orders, packages))
    return surveys[name][1]  # type: ignore[no-any-return]


@functools.cache
def _makes_sets(file: str) -> bool:
    return any(
        isinstance(node, ast.Set | ast.SetComp) or getattr(node, "id", "") in ("set", "frozenset")
        for node in nodes_of(file)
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
