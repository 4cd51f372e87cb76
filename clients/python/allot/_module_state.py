"""What the globals of the program's own modules held once they were imported.

That is what a peer gets by importing them. See journal/changed-modules.md.
"""

import sys
import threading
import time
from collections import OrderedDict, defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import FunctionType, MethodType, ModuleType
from typing import Any

from allot._digest import Digester, FieldPath, Same, differences
from allot._imported import Home, namespace_of
from allot._own_code import has_source, is_own, is_own_module, loaded_spec

# Imports read a global that took longer again only if its outline has changed. Nested ones, which
# are many, treat every global so.
_COSTLY_S = 0.002
# Nor do they read one of these again while it is the same object.
_CONSTANT = frozenset((type(None), bool, int, float, str, bytes, FunctionType, MethodType))
_TABLES = frozenset((dict, list, set, defaultdict, OrderedDict))


@dataclass
class Imported:
    """A module as its import left it, and as the imports of others have changed it since."""

    spec: ModuleSpec | None
    digests: dict[str, object] = field(default_factory=dict)
    outlines: dict[str, object] = field(default_factory=dict)
    costly: set[str] = field(default_factory=set)
    constants: dict[str, object] = field(default_factory=dict)
    # For each global, the modules whose import changed it, as by registering in a table.
    changed_by: dict[str, set[str]] = field(default_factory=dict)
    # The modules that were loaded for it, and the changes that its import may have read.
    loaded: set[str] = field(default_factory=set)
    after: set[Home] = field(default_factory=set)
    # What `_changed_modules` has found in each global, beside its id.
    surveys: dict[str, tuple[int, Any]] = field(default_factory=dict)


_imported: dict[str, Imported] = {}


class _Importing(threading.local):
    def __init__(self) -> None:
        self.stack: list[Imported] = []
        self.changed_before: set[Home] = set()
        self.is_finding = False


_importing = _Importing()


def watch() -> None:
    sys.meta_path.insert(0, _Watcher())
    for name in filter(is_own_module, list(sys.modules)):
        if not getattr(loaded_spec(name), "_initializing", False):
            imported(name)


def imported(module: str) -> Imported:
    """One whose import was not seen counts as unchanged when it is first asked for."""
    known = _imported.get(module)
    if known is None or known.spec is not loaded_spec(module):
        known = _note(module, Imported(loaded_spec(module)))
    return known


def changes(module: str, name: str) -> list[FieldPath]:
    """The parts of a global that are not as the imports left them."""
    before, now = imported(module).digests, globals_of(module)
    if name not in now:
        return [(name,)] if name in before and name not in namespace_of(module) else []
    is_lazy = "__getattr__" in namespace_of(module) and name not in before
    if is_lazy and (callable(now[name]) or type(now[name]) is ModuleType):
        return []
    return list(differences(before.get(name, ...), _digest(module, now[name]), (name,)))


def globals_of(module: str, but: Mapping[str, object] = {}) -> dict[str, Any]:
    """A package gains its modules as they are imported, which is no change."""
    return {
        name: value
        for name, value in namespace_of(module).copy().items()
        if but.get(name, but) is not value
        and not name.startswith("__")
        and not (issubclass(type(value), ModuleType) and f"{module}.{name}" in sys.modules)
    }


def _digest(module: str, value: object) -> object:
    return Digester(is_own_module, module).of(value)


def _outline(value: Any) -> object:
    """It is quick, and shows what is replaced, or grows by an entry as a registry does."""
    fields = []
    if type(value).__dictoffset__ and not issubclass(type(value), ModuleType):
        with suppress(AttributeError, TypeError):
            fields = list(object.__getattribute__(value, "__dict__").values())
    return [len(each) if type(each) in _TABLES else id(each) for each in (value, *fields)], id(
        value
    )


def _note(module: str, record: Imported) -> Imported:
    for name, value in globals_of(module).items():
        began = time.thread_time()
        record.digests[name] = _digest(module, value)
        has_state = type(value) is FunctionType and (value.__closure__ or value.__defaults__)
        if (type(value) in _CONSTANT and not has_state) or type(record.digests[name]) is Same:
            record.constants[name] = value
        if time.thread_time() - began > _COSTLY_S:
            record.costly.add(name)
        record.outlines[name] = _outline(value)
    _imported[module] = record
    return record


def _changed(modules: Iterable[str], new: Container[str] = ()) -> dict[Home, object]:
    """Those that are `new` are read whole, so that no import's work is left for a change."""
    found = {}
    for module in modules:
        record = _imported[module]
        for name, value in globals_of(
            module, but={} if module in new else record.constants
        ).items():
            is_read = module in new or not (_importing.stack or name in record.costly)
            if is_read or record.outlines.get(name) != _outline(value):
                digest = _digest(module, value)
                if digest != record.digests.get(name, ...):
                    found[module, name] = digest
    return found


def _used_by(module: str) -> set[str]:
    values = namespace_of(module).copy().values()
    homes = {namespace.get("__name__") for namespace in map(_namespace_behind, values)}
    return _imported.keys() & homes - {module}


def _namespace_behind(value: Any) -> dict[str, Any]:
    if issubclass(type(value), ModuleType):
        return object.__getattribute__(value, "__dict__")  # type: ignore[no-any-return]
    is_code = issubclass(type(value), type) or type(value) is FunctionType
    return {"__name__": str((value if is_code else type(value)).__module__)}


def _begin(spec: ModuleSpec) -> None:
    if not _importing.stack:
        _importing.changed_before = set(_changed(list(_imported)))
    for outer in _importing.stack:
        outer.loaded.add(spec.name)


def _end(module: str, record: Imported) -> None:
    """What has changed meanwhile is this import's doing, and a peer's import would do it too."""
    record.after = {home for home in _importing.changed_before if home[0] != module}
    _imported.pop(module, None)
    others, new = (
        (_used_by(module), set()) if _importing.stack else (list(_imported), record.loaded)
    )
    for (other, name), digest in _changed(others, new).items():
        if (other, name) not in _importing.changed_before:
            _imported[other].digests[name] = digest
            _imported[other].constants.pop(name, None)
            _imported[other].outlines[name] = _outline(namespace_of(other).get(name))
            _imported[other].changed_by.setdefault(name, set()).add(module)
    _note(module, record)


class _Watcher:
    """It finds what the other finders do, and has Python's loader tell when that has run."""

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        # Another finder may ask all the others too.
        if not has_source(name) or _importing.is_finding:
            return None
        later = sys.meta_path[sys.meta_path.index(self) + 1 :]
        finders = (each for each in later if hasattr(each, "find_spec"))
        found = (each.find_spec(name, path, target) for each in finders)
        _importing.is_finding = True
        try:
            spec = next(filter(None, found), None)
        finally:
            _importing.is_finding = False
        if spec and is_own(str(spec.origin)) and type(spec.loader) is SourceFileLoader:
            vars(spec.loader)["exec_module"] = lambda module: _run(spec, module)
        return spec


def _run(spec: ModuleSpec, module: ModuleType) -> None:
    vars(spec.loader).pop("exec_module", None)
    # No import may fail for this. A module that has no record is judged from its first call on.
    with suppress(Exception):
        _begin(spec)
    _importing.stack.append(record := Imported(spec))
    try:
        spec.loader.exec_module(module)  # type: ignore[union-attr]
    finally:
        _importing.stack.pop()
    with suppress(Exception):
        _end(spec.name, record)
