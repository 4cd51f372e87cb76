"""Checks on a peer what its caller could only expect: that an initializer makes the program's
changes again, and that a call fills a cache with what the program has in it.

Its text and that of `_digest` go with a call that needs them, as `_program` does.
"""

import gc
import hashlib
import os
import re
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from types import FunctionType
from typing import Any, NamedTuple

from allot._digest import CACHED, Digester, FieldPath, content_of, differences, fields_of

# A cache may hold a password, so its hashes have a key, which a peer seals.
KEY_VARIABLE = "EXECUTOR_PRIVATE_HASH_KEY"
WAY_OUT = "if calls do not need that, name the module in Executor(fresh_modules=...)"
_ATOMS = frozenset((type(None), bool, int, float, complex, str, bytes))
# The standard library's values, of which `repr` shows everything.
_VALUE_MODULES = frozenset(("datetime", "decimal", "fractions", "pathlib", "uuid", "re"))
_DEEPEST_HASHED = 40
_MOST_DECORATORS = 20
_LARGE_MEMO = 1000
# The hashes of a cache's parts, by those of their places.
Parts = dict[bytes, bytes]


class Expected(NamedTuple):
    """What the caller found."""

    packages: frozenset[str]
    # By name, for how many levels of keys a cache is filled entry by entry.
    depths: dict[str, int]
    # With each, whether the call may read it without filling it.
    caches: dict[tuple[str, FieldPath], tuple[bytes, bool]]
    # What the initializer must change, import, and import only after its changes.
    changes: list[tuple[str, FieldPath]]
    imports: list[str]
    late_imports: list[str]


def value_at(module: str, path: FieldPath, is_own: Callable[[str], bool]) -> Any:
    value = vars(sys.modules[module]).get(path[0]) if module in sys.modules else None
    for name in path[1:]:
        value = (fields_of(value, is_own) or {}).get(name)
    return memo_of(cached) if (cached := cache_behind(value)) else value


def cache_behind(value: Any) -> Any:
    """That of `functools`, if the value is one or decorates one."""
    for _ in range(_MOST_DECORATORS):
        if type(value) is CACHED:
            return value
        if type(value) in (staticmethod, classmethod):
            value = value.__func__
        elif type(value) is FunctionType:
            value = vars(value).get("__wrapped__")
        else:
            break
    return None


def memo_of(cached: Any) -> dict[Any, Any]:
    """`functools` shows its entries only to the collector: those of a bounded one come first."""
    held = gc.get_referents(cached)
    end = max(n for n, each in enumerate(held) if each is cached.__wrapped__) - 1
    if cached.cache_parameters()["maxsize"] is None or not held[end]:
        return held[end]  # type: ignore[no-any-return]
    start = int(held[0] is CACHED)
    step = (end - start) // len(held[end])
    return dict(zip(held[start:end:step], held[start + 1 : end : step], strict=True))


class Hasher:
    """Its hashes are the same in any process. A library's object counts only by its class."""

    def __init__(self, key: str, is_own: Callable[[str], bool], depths: Mapping[str, int]) -> None:
        self._key, self._is_own, self._depths = key.encode(), is_own, depths
        self._parts: Parts = {}
        self._open: set[int] = set()
        self._is_opaque = False

    def parts(self, value: object, depth: int, known: dict[object, object]) -> Parts:
        """It passes over the entries in `known`, and adds the others to it."""
        self._parts = {}
        self._add(value, depth, b"", known)
        return self._parts

    def _add(self, value: Any, depth: int, place: bytes, known: dict[object, object]) -> None:
        if not depth or not isinstance(value, (dict, list)):
            self._parts[place.rjust(8)] = self._of(value, place)
            return
        for key, entry in list(value.items() if isinstance(value, dict) else enumerate(value)):
            if depth > 1 or known.get(key, known) is not entry:
                if not _is_empty(entry):
                    known[key] = entry
                self._is_opaque = False
                inner = self._hash(place, self._of(key, place))
                # Two such keys can have one hash.
                if not self._is_opaque:
                    self._add(entry, depth - 1, inner, {})

    def _hash(self, *pieces: object) -> bytes:
        return hashlib.blake2b(ascii(pieces).encode(), digest_size=8, key=self._key).digest()

    def _of(self, value: Any, place: bytes) -> bytes:
        kind = type(value)
        if kind in _ATOMS:
            return self._hash(kind.__name__, hex(value) if kind is int else value)
        if kind is re.Pattern:
            # Its `repr` is cut short.
            return self._hash(value.pattern, value.flags)
        if issubclass(kind, getattr(sys.modules.get("numpy"), "generic", ())):
            return self._hash(kind.__name__, str(value))
        if str(kind.__module__).partition(".")[0] in _VALUE_MODULES:
            return self._hash(value)
        if id(value) in self._open or len(self._open) > _DEEPEST_HASHED:
            return b""
        self._open.add(id(value))
        try:
            return self._of_object(value, place)
        finally:
            self._open.remove(id(value))

    def _of_object(self, value: Any, place: bytes) -> bytes:
        kind = type(value)
        if issubclass(kind, (type, FunctionType)):
            self._is_opaque |= "<" in value.__qualname__
            return self._hash(value.__qualname__)
        if kind.__name__ == "ndarray" and value.dtype.hasobject:
            return self._of(value.tolist(), place)
        content = content_of(value, lambda each: self._of(each, place))
        if isinstance(content, list) and issubclass(kind, (dict, set, frozenset)):
            content.sort()
        fields = fields_of(value, self._is_own)
        self._is_opaque |= content is None and fields is None and kind is not object
        named = []
        for name, each in sorted((fields or {}).items()):
            if name not in self._depths:
                named.append((name, self._of(each, place)))
            elif each is not None and each is not False:
                # A cache inside a cache is filled apart, and perhaps on one side only.
                self._nested(name, each, place)
        return self._hash(kind.__name__, content, named)

    def _nested(self, name: str, value: object, place: bytes) -> None:
        depth, before = self._depths[name], self._parts
        if not _is_empty(value):
            self._parts = {}
            self._add(value, depth, self._hash(place, name), {})
            # Where several objects have such a field, nothing tells whose is whose.
            before.update({at: b"" if at in before else part for at, part in self._parts.items()})
            self._parts = before


class Comparison:
    """That of one process. Each check returns what the call would lack, if anything."""

    def __init__(self, *expected: Any) -> None:
        self._expected = Expected(*expected)
        self._hasher = Hasher(os.environ.get(KEY_VARIABLE, ""), self._is_own, self._expected.depths)
        self._caches = dict(self._expected.caches)
        self._imported: dict[tuple[str, FieldPath], Parts] = {}
        self._known: dict[tuple[str, FieldPath], dict[object, object]] = {}
        self._ends: dict[tuple[str, FieldPath], object] = {}
        # A large memo would make the first call look slow, and so end its chunk.
        self._theirs = {
            at: {packed[n : n + 8]: packed[n + 8 : n + 16] for n in range(0, len(packed), 16)}
            for at, (packed, _) in self._caches.items()
        }
        self._digests: dict[tuple[str, str], object] = {}
        self._modules = {module for module, _ in (*self._caches, *self._expected.changes)}
        for module in self._modules & sys.modules.keys():
            self._note(module)
        sys.meta_path.insert(0, self)

    def _is_own(self, module: str) -> bool:
        return module.partition(".")[0] in self._expected.packages

    def find_spec(self, name: str, path: Sequence[str] | None = None, target: Any = None) -> Any:
        """An initializer or a call may import a module itself, and change it at once."""
        if name not in self._modules:
            return None
        # Another finder may ask all the others too.
        self._modules.remove(name)
        try:
            finders = (each for each in sys.meta_path if hasattr(each, "find_spec"))
            spec: Any = next(filter(None, (f.find_spec(name, path, target) for f in finders)), None)
        finally:
            self._modules.add(name)

        def run(module: object) -> None:
            del spec.loader.exec_module
            spec.loader.exec_module(module)
            self._note(name)

        with suppress(AttributeError):
            spec.loader.exec_module = run
        return spec

    def _note(self, module: str) -> None:
        self._modules.discard(module)
        self._imported |= {at: self._parts(at, {}) for at in self._caches if at[0] == module}
        self._digests |= {at: self._digest(*at) for at in self._digested() if at[0] == module}

    def _digested(self) -> set[tuple[str, str]]:
        return {(module, path[0]) for module, path in self._expected.changes}

    def _digest(self, module: str, name: str) -> object:
        namespace = vars(sys.modules[module])
        return Digester(self._is_own, module).of(namespace[name]) if name in namespace else ...

    def _parts(self, at: tuple[str, FieldPath], known: dict[object, object]) -> Parts:
        depth = self._expected.depths.get(at[1][-1], 0)
        return self._hasher.parts(value_at(*at, self._is_own), depth, known)

    def set_up(self, initializer: Callable[..., object], *arguments: object) -> str | None:
        # What loading the call has imported since may have changed them too.
        self._digests = {at: self._digest(*at) for at in self._digests}
        specs = {each: _spec_of(each) for each in self._expected.late_imports}
        before = {at: self._parts(at, {}) for at in self._imported}
        initializer(*arguments)
        for at, parts in self._imported.items():
            now, old = self._parts(at, self._known.setdefault(at, {})), before.get(at, parts)
            if now != old:
                self._was_filled(at)
        made = {
            (module, path)
            for (module, name), old in self._digests.items()
            for path in differences(old, self._digest(module, name), (name,))
        }
        return next(self._lacking(made, specs), None)

    def _lacking(self, made: set[tuple[str, FieldPath]], specs: dict[str, object]) -> Iterator[str]:
        around = {(module, path[:n]) for module, path in made for n in range(len(path))}
        for module, path in self._expected.changes:
            within = ((module, path[: n + 1]) in made for n in range(len(path)))
            if (module, path) not in around and not any(within):
                yield (
                    f"{name_of(module, path)} has changed since its import, and the initializer="
                    f" did not change it on the peer; make the change there, or, {WAY_OUT}"
                )
        for module in self._expected.imports:
            if module not in sys.modules:
                yield f"importing {module} has changed another module; the initializer= must too"
        for module, spec in specs.items():
            if spec is not None and spec is _spec_of(module):
                yield (
                    f"{module} was imported after a change, but on the peer before the"
                    " initializer= ran; import it inside functions only, or reload it there"
                )

    def after_call(self) -> str | None:
        for at, (_, may_read_empty) in list(self._caches.items()):
            if at not in self._imported or self._has_no_new_entry(at):
                continue
            theirs, empty = self._theirs[at], self._imported[at]
            ours = self._parts(at, self._known.setdefault(at, {}))
            filled = {place: part for place, part in ours.items() if part != empty.get(place)}
            for place, part in filled.items():
                if part and theirs.get(place, part) not in (part, empty.get(place)):
                    return _cache_error(at, "filled it with something else")
            if filled:
                self._was_filled(at)
            elif may_read_empty and theirs != empty:
                return _cache_error(at, "may have read it without filling it")
        return None

    def _was_filled(self, at: tuple[str, FieldPath]) -> None:
        """Only one that is filled entry by entry has more to compare."""
        packed, _ = self._caches.pop(at)
        if self._expected.depths.get(at[1][-1]):
            self._caches[at] = packed, False

    def _has_no_new_entry(self, at: tuple[str, FieldPath]) -> bool:
        """A chunk has thousands of calls, and none may cost as much as a large memo's size."""
        memo = value_at(*at, self._is_own)
        if not isinstance(memo, dict) or len(memo) < _LARGE_MEMO:
            return False
        last, self._ends[at] = self._ends.get(at), (len(memo), id(next(reversed(memo))))
        return last == self._ends[at]


def _is_empty(value: object) -> bool:
    return type(value) in (dict, list, set) and not value


def _spec_of(module: str) -> object:
    return getattr(sys.modules.get(module), "__spec__", None)


def name_of(module: str, path: FieldPath) -> str:
    return ".".join((module, *path)).replace(".[", "[")


def _cache_error(at: tuple[str, FieldPath], what: str) -> str:
    return (
        f"{name_of(*at)} is a cache that the program has filled, and the call {what};"
        f" pass the value as an argument, set it in Executor(initializer=...), or, {WAY_OUT}"
    )
