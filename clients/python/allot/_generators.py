"""Gives each call its own numbers from the global random generators that it uses."""

import copy
import dis
import functools
import gc
import itertools
import os
import pickle
import random
import sys
import threading
from argparse import Namespace
from collections.abc import Iterator
from types import CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from allot import _globals, _pickler
from allot._checks import is_generator
from allot._imported import namespace_of, own_homes
from allot._own_code import codes_in, is_own_module
from allot._unloaded import behind_imports

# By process, as a fork can inherit a lock that is held.
_locks: dict[int, threading.Lock] = {}
# A longer one is data, and searching it would slow every call.
_LONGEST_TABLE = 1000
_BY_TEXT = {"getattr", "hasattr", "vars", "__dict__", "eval"}
_METHODS = FunctionType, classmethod, property
_DEEPEST_FIELD = 4
# A function, or the names in one.
_Reader = FunctionType | tuple[str, ...]


class Generators:
    """Those of one call."""

    def __init__(self) -> None:
        self.snapshots: dict[int, Any] = {}
        # A peer imports the program's modules anew, which would seed these alike for every task.
        self.of_modules: list[object] = []
        self.named: set[tuple[str, str]] = set()
        # The modules of which it may read any global, and those that its functions import.
        self.read_by_text: set[str] = set()
        self.imported_inside: set[str] = set()
        # Those that it has in hand, as a value.
        self.modules: set[str] = set()
        self.has_own_definitions = False
        self._is_sent = False
        self._modules_by_name: dict[str, ModuleType] = {}
        self._read_in_modules: set[int] = set()
        # The program's own, which the call may run.
        self.functions: list[FunctionType] = []
        self._homes: dict[int, tuple[str, ...]] = {}
        self._seen: set[tuple[int, tuple[str, ...]]] = set()

    def reduce(self, generator: object, protocol: int) -> Any:
        snapshot = self.snapshots[id(generator)]
        if home := self._homes.get(id(generator)):
            return _globals.set_generator, (snapshot, *home)
        return snapshot.__reduce_ex__(protocol)

    def take(self, used: Any, home: tuple[str, ...] | None = None) -> None:
        """`home` leads from a module's name to a global that does not travel, or to a part."""
        if self._is_sent:
            return
        # A proxy's `__class__`, which `isinstance` asks for, may raise.
        kind = type(used)
        if issubclass(kind, functools.partial):
            self.take(used.func, home)
        elif kind is FunctionType and vars(used).get("__wrapped__", used) is not used:
            self.take(vars(used)["__wrapped__"])
        value = used.__self__ if kind in _pickler.METHODS else used
        if not is_generator(value) or _pickler.home_of(value):
            return
        if id(value) not in self.snapshots:
            self.snapshots[id(value)] = self._snapshot(value)
        if home and id(value) not in self._homes:
            self._homes[id(value)] = home
            self.of_modules.append(value)

    def take_within(self, used: Any, reader: _Reader, home: tuple[str, ...] | None = None) -> None:
        """Takes those that the code names in a global too, as in `CFG.rng` or `RNGS["a"]`.

        In `RNGS[i]`, each call has a generator of its own already.
        """
        self.take(used, home)
        seeds = getattr(sys.modules.get("numpy.random"), "SeedSequence", None)
        for path, part in ((), used), *_named_parts(used, reader, _DEEPEST_FIELD):
            # Either every call would get the same children, or `spawn(n)[i]` would not repeat.
            if type(part) is seeds and "spawn" in _words_of(reader):
                raise pickle.PicklingError(
                    "it spawns from a global SeedSequence; pass each call a child as an argument"
                )
            if path and is_generator(part):
                self.take(part, home and (*home, *path))

    def has_passed(self, value: object) -> bool:
        """Whether the code that it has followed may come by this global under another name."""
        # A function that a peer cannot find by its name travels, with all that it has closed over.
        is_imported = type(value) is FunctionType and not _pickler.is_local(value)
        has_state = is_imported or issubclass(type(value), (type, _pickler.CACHED))
        return (has_state and (id(value), ()) in self._seen) or self.reads_in_module(value)

    def widen(self) -> None:
        """A module can be handed to any function. It takes no generator from here on."""
        self._is_sent, size = True, 0
        names: set[str] = set()
        while new := self.functions[size:]:
            size += len(new)
            for each in new:
                names.update(_names_in(each.__code__))
                package = each.__globals__.get("__package__") or ""
                unloaded, loaded = behind_imports(each.__code__, package, len(sys.modules))
                names |= unloaded
                self.modules |= loaded
                self.imported_inside |= loaded
                if known := self._modules_by_name.keys() & _names_in(each.__code__):
                    self._hold(*map(self._modules_by_name.get, known & _handed_on(each.__code__)))
            for module in list(self.modules):
                namespace = namespace_of(module)
                for name in names & namespace.keys():
                    self.named.add((module, name))
                    self._read_in_modules.add(id(namespace[name]))
                    self.follow(namespace[name])

    def reads_in_module(self, value: object) -> bool:
        """Whether that code comes by it in one of the program's modules, and not as a copy."""
        return id(value) in self._read_in_modules and type(value) not in _pickler.ATOMS

    def _snapshot(self, generator: object) -> Any:
        with _locks.setdefault(os.getpid(), threading.Lock()):
            return _split_off(generator)

    def _take_if_global(self, generator: object) -> None:
        """One that is reached by no name, as a default argument is."""
        home = own_homes().get(id(generator))
        if home or id(generator) in map(id, vars(sys.modules["__main__"]).copy().values()):
            self.take(generator, home)

    def follow(self, definition: object) -> None:
        """Takes those in the program's own modules that a function or class leads to."""
        left: list[tuple[Any, tuple[str, ...]]] = [(definition, ())]
        self._hold(definition)
        while left:
            value, names = left.pop()
            if not issubclass(type(value), ModuleType):
                names = ()
            if (id(value), names) in self._seen:
                continue
            self._seen.add((id(value), names))
            if is_generator(value) and id(value) not in self._homes:
                self._take_if_global(value)
            self.named.update((value.__name__, name) for name in names)
            namespace = vars(value) if names and is_own_module(value.__name__) else {}
            if is_function := type(value) is FunctionType:
                names, namespace = _names_in(value.__code__), value.__globals__
            module = str(namespace.get("__name__"))
            if (is_own := is_own_module(module)) or module == "__main__":
                if type(value) is FunctionType:
                    self.functions.append(value)
                if "globals" in names or (type(value) is not FunctionType and _BY_TEXT & {*names}):
                    self.read_by_text.add(module)
                for name in filter(namespace.__contains__, names):
                    if is_own:
                        self.named.add((module, name))
                        self._read_in_modules.add(id(namespace[name]))
                        self.take_within(
                            namespace[name], value if is_function else names, (module, name)
                        )
                    left.append((namespace[name], names))
                    if type(namespace[name]) is ModuleType:
                        self._modules_by_name[name] = namespace[name]
                inside = _imported_inside(names, namespace)
                self.imported_inside.update(each.__name__ for each in inside)
                left += ((each, names) for each in inside)
            parts = _code_behind(value)
            if is_own or issubclass(type(value), type):
                self._read_in_modules.update(map(id, parts))
                self.has_own_definitions |= is_own or bool(parts)
            self._hold(*parts)
            left += ((part, names) for part in parts)

    def _hold(self, *values: object) -> None:
        names = (each.__name__ for each in values if type(each) is ModuleType)
        self.modules.update(filter(is_own_module, names))


class Probe(Generators):
    def _snapshot(self, generator: object) -> Any:
        return generator


def _imported_inside(names: tuple[str, ...], namespace: dict[str, Any]) -> list[ModuleType]:
    """The loaded modules that an `import` in code with these names may mean."""
    package = namespace.get("__package__")
    meant = [*names, *(f"{package}.{name}".rstrip(".") for name in names if package)]
    return [sys.modules[name] for name in meant if name in sys.modules and is_own_module(name)]


def _named_parts(value: Any, reader: _Reader, depth: int) -> Iterator[tuple[tuple[str, ...], Any]]:
    """Those of the program's own containers, with the fields and keys that lead to each."""
    kind = value if issubclass(type(value), type) else type(value)
    is_own = kind.__module__ == "__main__" or is_own_module(str(kind.__module__))
    if not depth or not (is_own or type(value) in (dict, SimpleNamespace, Namespace)):
        return
    words = _words_of(reader)
    fields = dict(value) if type(value) is dict and len(value) <= _LONGEST_TABLE else {}
    for base in reversed(kind.__mro__[:-1]) if is_own else ():
        fields |= vars(base)
    if kind is not value and kind.__dictoffset__:
        fields |= object.__getattribute__(value, "__dict__")
    # A method may name further fields.
    methods = (
        _code_behind(fields[w])[0] if type(fields[w]) is not FunctionType else fields[w]
        for w in words
        if type(fields.get(w)) in _METHODS
    )
    words += tuple(
        w for each in methods if type(each) is FunctionType for w in _words_in(each.__code__)
    )
    for word in dict.fromkeys(filter(fields.__contains__, words)):
        yield (word,), fields[word]
        for path, part in _named_parts(fields[word], words, depth - 1):
            yield (word, *path), part


def _words_of(reader: _Reader) -> tuple[str, ...]:
    """With those of the functions that it names, as it may hand them a global."""
    if not isinstance(reader, FunctionType):
        return reader
    named = map(reader.__globals__.get, _names_in(reader.__code__))
    helpers = (each for each in named if type(each) is FunctionType)
    return tuple(word for each in (reader, *helpers) for word in _words_in(each.__code__))


@functools.lru_cache(maxsize=4096)
def _words_in(code: CodeType) -> tuple[str, ...]:
    texts = (text for each in codes_in(code) for text in each.co_consts if type(text) is str)
    return *_names_in(code), *texts, "__call__"


def _code_behind(value: Any) -> list[object]:
    kind = type(value)
    if issubclass(kind, type):
        own = [each for each in value.__mro__ if is_own_module(str(each.__module__))]
        return [*own, *(member for each in own for member in vars(each).values())]
    if kind is FunctionType:
        return gc.get_referents(*value.__closure__ or (), value.__defaults__, value.__kwdefaults__)
    if kind is _pickler.CACHED:
        return [getattr(value, "__wrapped__", None)]
    if kind in (dict, list, tuple):
        entries = gc.get_referents(value) if len(value) <= _LONGEST_TABLE else []
        return [*filter(callable, entries), *{id(type(e)): type(e) for e in entries}.values()]
    if kind in _pickler.METHODS and is_generator(value.__self__):
        return [value.__self__]
    if kind in (staticmethod, classmethod, MethodType):
        return [value.__func__]
    if kind in (functools.partial, functools.cached_property):
        return [value.func]
    if kind.__dictoffset__ and is_own_module(str(kind.__module__)):
        fields = list(object.__getattribute__(value, "__dict__").values())
        inner = (each for each in fields if is_own_module(str(type(each).__module__)))
        return [kind, *inner, *filter(callable, fields)]
    return [value.fget if kind is property else kind]


@functools.lru_cache(maxsize=4096)
def _names_in(code: CodeType) -> tuple[str, ...]:
    return tuple(dict.fromkeys(name for each in codes_in(code) for name in each.co_names))


@functools.lru_cache(maxsize=4096)
def _handed_on(code: CodeType) -> set[str]:
    """The names that it uses as values, and not only for their attributes."""
    steps = (step for each in codes_in(code) for step in dis.get_instructions(each))
    return {
        step.argval
        for step, then in itertools.pairwise(s for s in steps if s.opname != "EXTENDED_ARG")
        if step.opcode in dis.hasname and then.opname not in ("LOAD_ATTR", "LOAD_METHOD")
    }


class _RandomCopy:
    """Loads as the generator is now. `Random` would drop a subclass's fields, and call it anew."""

    def __init__(self, generator: random.Random) -> None:
        self._reduced = _globals.reduce_with_state(
            generator, random.Random, copy.deepcopy(generator.getstate())
        )

    def __reduce__(self) -> Any:
        return self._reduced


def _split_off(generator: Any) -> Any:
    """Gives a copy, and moves the generator on as a call in a loop would.

    The new seed comes from the generator itself, so a script that seeds it still repeats.
    """
    kind: Any = type(generator)
    is_heir = kind is not random.Random and kind.__reduce__ is random.Random.__reduce__
    snapshot: Any = _RandomCopy(generator) if is_heir else copy.deepcopy(generator)
    if isinstance(generator, random.Random):
        generator.seed(generator.getrandbits(256))
    elif hasattr(generator, "bit_generator"):
        bits = generator.bit_generator
        # What `spawn` gives follows from the first seed, and not from the state.
        spawner = type(bits)([*generator.bytes(32)])
        spawner.state = snapshot.bit_generator.state
        snapshot = type(generator)(spawner)
        bits.state = type(bits)([*generator.bytes(32)]).state
    elif hasattr(generator, "random_raw"):
        generator.state = kind(generator.random_raw(4)).state
    elif hasattr(generator, "manual_seed"):
        seed = sys.modules["torch"].randint(2**62, (), generator=generator, device=generator.device)
        generator.manual_seed(int(seed))
    else:
        generator.seed([*generator.bytes(32)])
    return snapshot
