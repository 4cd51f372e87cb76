"""A value's content in a form that can be compared later, and that runs none of its code."""

import functools
import gc
import marshal
import sys
import types
import weakref
import zlib
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

# A global's name, and then those of the fields and keys that lead to a part of it.
FieldPath = tuple[str, ...]
CACHED = type(functools.cache(id))
_DEFINITIONS = type, types.FunctionType, CACHED
_PLAIN = frozenset((dict, list, tuple, set, frozenset, str, bytes, int, float, complex, bool))
_COLLECTIONS = list, tuple, set, frozenset, deque
# The libraries' classes that only hold what the program puts into them.
_RECORDS = frozenset(("SimpleNamespace", "Namespace", "UserDict", "UserList", "RawConfigParser"))
# Later versions mark the objects that have other references, which changes with no change.
_MARSHAL_VERSION = 2
_DEEPEST = 40
_NAMED_DEPTH = 2
_CONTENT = "[]"
_MOST_SETTINGS = 100


class Same:
    """Equal only for one object. It keeps alive only what cannot be referred to weakly."""

    def __init__(self, value: object) -> None:
        self._get: Callable[[], object]
        try:
            self._get = weakref.ref(value)
        except TypeError:
            self._get = lambda: value

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Same) and self._get() is other._get() is not None


class Digester:
    """An object or class of the program gives a dict by field, so that a change can be named.

    A library's object, such as a logger, a lock or a connection, counts only as itself.
    """

    def __init__(self, is_own_module: Callable[[str], bool], module: str) -> None:
        self._module = module
        self._is_own = is_own_module
        self._seen: dict[int, object] = {}

    def of(self, value: Any, depth: int = 0) -> object:
        kind = type(value)
        if value is None or kind is bool:
            return value
        if kind is dict and depth < _NAMED_DEPTH and _may_be_settings(value):
            named = {f"[{key!r}]": self.of(each, depth + 1) for key, each in list(value.items())}
            return {**named, _CONTENT: dict}
        if kind in _PLAIN:
            with suppress(ValueError):
                return hash(marshal.dumps(value, _MARSHAL_VERSION))
        if issubclass(kind, _DEFINITIONS) and self._is_read_at_home(value, depth):
            return Same(value)
        if id(value) in self._seen or depth > _DEEPEST:
            return kind
        self._seen[id(value)] = value
        if kind is types.MethodType:
            return {"__self__": self.of(value.__self__, depth + 1), _CONTENT: Same(value.__func__)}
        content = content_of(value, lambda each: self.of(each, depth + 1))
        fields = fields_of(value, self._is_own)
        if kind is CACHED and fields is not None:
            content = self.of(_entries_of(value), _NAMED_DEPTH + depth)
        if fields is None:
            return Same(value) if content is None else content
        identity = Same(value if issubclass(kind, _DEFINITIONS) else kind)
        named = {name: self.of(each, depth + 1) for name, each in fields.items()}
        return {**named, _CONTENT: (identity, content)}

    def _is_read_at_home(self, definition: Any, depth: int) -> bool:
        """A large package names each class in hundreds of places."""
        home = definition.__module__
        if type(home) is not str or (home == self._module and not depth):
            return False
        with suppress(AttributeError):
            # A plain lookup would make a lazy module load.
            namespace = object.__getattribute__(sys.modules.get(home), "__dict__")
            return home != "__main__" and namespace.get(definition.__name__) is definition
        return False


def _may_be_settings(table: dict[Any, Any]) -> bool:
    """Those are named one by one, as an initializer must change each that the program has."""
    return len(table) <= _MOST_SETTINGS and {str}.issuperset(map(type, table))


def content_of(value: Any, of: Callable[[Any], object]) -> object:
    kind = type(value)
    if issubclass(kind, dict):
        return [(of(k), of(v)) for k, v in list(dict.items(value))]
    if base := next((each for each in _COLLECTIONS if issubclass(kind, each)), None):
        return [of(each) for each in list(base.__iter__(value))]
    if kind is functools.partial:
        return [of(each) for each in (value.func, value.args, value.keywords)]
    if atom := next((each for each in (str, int, float) if issubclass(kind, each)), None):
        return atom.__repr__(value)
    if kind.__module__ == "random" or str(kind.__module__).startswith("numpy.random"):
        # A generator's state travels with each call that uses it.
        return kind
    numpy = sys.modules.get("numpy")
    if hasattr(numpy, "ndarray") and kind is numpy.ndarray:  # type: ignore[union-attr]
        data = value if value.flags.c_contiguous and value.dtype.kind in "biufc" else None
        return value.shape, zlib.crc32(value.tobytes() if data is None else data)
    if kind is bytearray or kind.__module__ == "array":
        return zlib.crc32(value)
    return None


def fields_of(value: Any, is_own: Callable[[str], bool]) -> dict[str, Any] | None:
    kind = type(value)
    if issubclass(kind, type):
        if not is_own(str(value.__module__)):
            return None
        # Python and its libraries keep their own notes under such names.
        items = list(vars(value).items())
        return {n: v for n, v in items if not (n[0] == n[-1] == "_" or n.startswith("_abc_"))}
    if kind in (types.FunctionType, CACHED):
        return _state_of(value) if is_own(str(value.__module__)) else None
    if kind in (staticmethod, classmethod):
        return {"__func__": value.__func__}
    if kind is property:
        return {"fget": value.fget}
    if kind is types.MethodType:
        return {"__self__": value.__self__}
    bases = kind.__mro__
    if not is_own(str(kind.__module__)) and not any(b.__name__ in _RECORDS for b in bases):
        return None
    fields: dict[str, Any] = {}
    with suppress(AttributeError):
        fields.update(object.__getattribute__(value, "__dict__"))
    for name, member in (item for base in bases[:-1] for item in vars(base).items()):
        if type(member) is types.MemberDescriptorType:
            with suppress(AttributeError):
                fields[name] = member.__get__(value)
    return fields


def _state_of(function: Any) -> dict[str, Any]:
    """Its attributes, its default arguments, and the variables that it has closed over."""
    state = {n: v for n, v in vars(function).items() if n[0] != "_" or n == "__wrapped__"}
    if type(function) is types.FunctionType:
        state |= {n: v for n in ("__defaults__", "__kwdefaults__") if (v := getattr(function, n))}
        for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):  # noqa: B905
            with suppress(ValueError):
                state[name] = cell.cell_contents
    return state


def _entries_of(cached: Any) -> dict[Any, Any]:
    """`functools` shows its entries only to the collector: those of a bounded one come first."""
    held = gc.get_referents(cached)
    end = max(n for n, each in enumerate(held) if each is cached.__wrapped__) - 1
    if cached.cache_info().maxsize is None or not held[end]:
        return held[end]  # type: ignore[no-any-return]
    start = int(held[0] is CACHED)
    step = (end - start) // len(held[end])
    return dict(zip(held[start:end:step], held[start + 1 : end : step], strict=True))


def differences(old: object, new: object, path: FieldPath) -> Iterator[FieldPath]:
    """The names that lead to each part that differs."""
    if isinstance(old, dict) and isinstance(new, dict) and old[_CONTENT] == new[_CONTENT]:
        if old[_CONTENT] is dict and old == new and list(old) != list(new):
            yield path
        for name in old | new:
            yield from differences(old.get(name, ...), new.get(name, ...), (*path, name))
    elif old != new:
        yield path
