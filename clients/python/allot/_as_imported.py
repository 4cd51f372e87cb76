"""Remembers what the program's own modules held when their imports ended.

A peer's import makes the same, so a call can refer to those objects, and bring only what differs.
"""

import gc
import itertools
import operator
import pickle
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from enum import EnumMeta
from typing import Any, NamedTuple

from allot import _environment, _globals

# A module's name, and the name that an object has in it, such as `RATE` or `Model.rate`.
Home = tuple[str, str]


class Held:
    """Tells whether some objects still refer to the very same others."""

    def __init__(self, holders: list[Any]) -> None:
        self._holders = holders
        self._referents = self._read()

    def _read(self) -> list[object]:
        # The collector passes over keys that are texts.
        keys = (each for each in self._holders if type(each) is dict)
        return [*gc.get_referents(*self._holders), *itertools.chain(*keys)]

    def is_same(self) -> bool:
        now = self._read()
        return len(now) == len(self._referents) and all(map(operator.is_, now, self._referents))


class Global:
    """One of a module or of its classes, and the objects in it."""

    def __init__(self, home: Home, value: object) -> None:
        self.home, self.value = home, value
        self.members, self.parts, self.digest, self.is_plain = _globals.survey(value)
        self._length = _globals.length_of(value)

    def has_grown(self) -> bool:
        """This shows even in a table that is too long to survey."""
        return _globals.length_of(self.value) != self._length

    def changes_in(self, place: int) -> list[object]:
        """The keys and fields of that member which are not as they were."""
        now = _globals.parts_of(self.members[place])
        pairs = itertools.zip_longest(self.parts[place], now, fillvalue=(None, self))
        return [new[0] for old, new in pairs if old[0] is not new[0] or old[1] is not new[1]]

    def changes(self) -> list[object]:
        if self.has_grown():
            return [None]
        return [key for place in range(len(self.members)) for key in self.changes_in(place)]


class Change(NamedTuple):
    value: Any
    # None if the name has another object, and otherwise what has changed inside the old one.
    keys: list[object] | None


class _Module:
    def __init__(self, name: str, namespace: dict[str, Any]) -> None:
        self._name, self._namespace = name, namespace
        self._classes = {
            each: kind
            for each, kind in namespace.copy().items()
            if issubclass(type(kind), type) and not issubclass(type(kind), EnumMeta)
            if vars(kind).get("__module__") == name
        }
        self.globals = {home: Global(home, value) for home, value in self._values()}
        self._long = [each for each in self.globals.values() if _globals.length_of(each.value)]
        members = [member for each in self.globals.values() for member in each.members]
        fields = [_globals.fields_of(each)[0] for each in members if type(each).__dictoffset__]
        of_classes = gc.get_referents(*map(vars, self._classes.values()))
        self._held = Held([namespace, *of_classes, *members, *fields])

    def _values(self) -> Iterator[tuple[Home, object]]:
        owners = {f"{name}.": vars(kind) for name, kind in self._classes.items()}
        for prefix, namespace in {"": self._namespace, **owners}.items():
            for name, value in namespace.copy().items():
                if isinstance(name, str) and not name.startswith("__"):
                    yield (self._name, prefix + name), value

    def changes(self) -> dict[Home, Change]:
        found: dict[Home, Change] = {}
        if not self._held.is_same() or any(map(Global.has_grown, self._long)):
            for home, value in self._values():
                if home not in self.globals or self.globals[home].value is not value:
                    found[home] = Change(value, None)
                elif keys := self.globals[home].changes():
                    found[home] = Change(value, keys)
        return found


_modules: dict[str, _Module] = {}
_earlier: dict[str, list[str]] = {}
_importing = threading.local()
# By their ids, the objects in those modules, each with its global and its place in that.
places: dict[int, tuple[Global, int]] = {}
# By module, what had changed in others when it was imported: their pickles, and whether in place.
seen_by: dict[str, dict[Home, tuple[bytes, bool]]] = {}


def remember(name: str) -> None:
    """Whatever a module holds, this must not fail its import."""
    with suppress(Exception):
        module = _Module(name, object.__getattribute__(sys.modules[name], "__dict__"))
        if name in _modules:
            for key, (each, _) in places.copy().items():
                if each.home[0] == name:
                    del places[key]
        _modules[name] = module
        for each in module.globals.values():
            for place, member in enumerate(each.members):
                if id(member) not in places or place == 0 < places[id(member)][1]:
                    places[id(member)] = each, place


def changes() -> dict[Home, Change]:
    found: dict[Home, Change] = {}
    for name, module in _modules.copy().items():
        if name in sys.modules:
            found |= module.changes()
    return found


def imported_before(name: str) -> list[str]:
    return _earlier.get(name, [])


@contextmanager
def importing(name: str, source_of: Callable[[str], bytes]) -> Iterator[None]:
    """What one import does to other modules, it does on a peer too, so that is no change."""
    if getattr(_importing, "is_under_way", False):
        yield
        remember(name)
        return
    known, before = _modules.keys() - {name}, changes()
    settings = {home: _as_setting(change) for home, change in before.items() if home[0] != name}
    _importing.is_under_way = True
    try:
        yield
    finally:
        _importing.is_under_way = False
    remember(name)
    for other in {home[0] for home in changes()} - {home[0] for home in before}:
        remember(other)
    text = b"".join(map(source_of, _modules.keys() - known))
    _earlier[name] = [each for each in _modules.copy() if each in known]
    seen_by[name] = {
        home: setting
        for home, setting in settings.items()
        if setting and (home[1].rpartition(".")[2].encode() in text or b"import *" in text)
    }


def _as_setting(change: Change) -> tuple[bytes, bool] | None:
    with suppress(Exception):
        _, parts, _, is_plain = _globals.survey([change.value])
        private = _environment.Values()
        if is_plain and not any(each in private for some in parts for _, each in some):
            data = pickle.dumps(change.value)
            return None if b"__main__" in data else (data, change.keys is not None)
    return None
