"""Gives each call its own numbers from the global random generators that it uses."""

import copy
import functools
import gc
import os
import random
import sys
import threading
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from allot import _globals, _pickler
from allot._own_code import codes_in, is_own_module

# By process, as a fork can inherit a lock that is held.
_locks: dict[int, threading.Lock] = {}


class Generators:
    """Those of one call."""

    def __init__(self) -> None:
        self.snapshots: dict[int, Any] = {}
        # A peer imports the program's modules anew, which would seed these alike for every task.
        self.of_modules: list[object] = []
        self._homes: dict[int, tuple[str, str]] = {}
        self._seen: set[tuple[int, tuple[str, ...]]] = set()

    def reduce(self, generator: object, protocol: int) -> Any:
        snapshot = self.snapshots[id(generator)]
        if home := self._homes.get(id(generator)):
            return _globals.set_generator, (*home, snapshot)
        return snapshot.__reduce_ex__(protocol)

    def take(self, used: Any, home: tuple[str, str] | None = None) -> None:
        """`home` is the module and the name of a global that does not travel."""
        if isinstance(used, functools.partial):
            self.take(used.func, home)
        elif isinstance(used, FunctionType) and vars(used).get("__wrapped__", used) is not used:
            self.take(vars(used)["__wrapped__"])
        value = used.__self__ if isinstance(used, _pickler.METHODS) else used
        if not _is_generator(value) or _pickler.home_of(value):
            return
        if id(value) not in self.snapshots:
            with _locks.setdefault(os.getpid(), threading.Lock()):
                self.snapshots[id(value)] = _split_off(value)
        if home and id(value) not in self._homes:
            self._homes[id(value)] = home
            self.of_modules.append(value)

    def follow(self, definition: object) -> None:
        """Takes those in the program's own modules that a function or class leads to by name."""
        left: list[tuple[Any, tuple[str, ...]]] = [(definition, ())]
        while left:
            value, names = left.pop()
            if not issubclass(type(value), ModuleType):
                names = ()
            if (id(value), names) in self._seen:
                continue
            self._seen.add((id(value), names))
            namespace = vars(value) if names and is_own_module(value.__name__) else {}
            if type(value) is FunctionType:
                names, namespace = _names_in(value.__code__), value.__globals__
            module = str(namespace.get("__name__"))
            if (is_own := is_own_module(module)) or module == "__main__":
                for name in filter(namespace.__contains__, names):
                    if is_own:
                        self.take(namespace[name], (module, name))
                    left.append((namespace[name], names))
            left += ((part, names) for part in _code_behind(value))


def _code_behind(value: Any) -> list[object]:
    kind = type(value)
    if issubclass(kind, type):
        own = (each for each in value.__mro__ if is_own_module(str(each.__module__)))
        return [member for each in own for member in vars(each).values()]
    if kind is FunctionType:
        return gc.get_referents(*value.__closure__ or ())
    if kind in (staticmethod, classmethod, MethodType):
        return [value.__func__]
    if kind in (functools.partial, functools.cached_property):
        return [value.func]
    return [value.fget if kind is property else kind]


@functools.lru_cache(maxsize=4096)
def _names_in(code: CodeType) -> tuple[str, ...]:
    return tuple(dict.fromkeys(name for each in codes_in(code) for name in each.co_names))


def _is_generator(value: object) -> bool:
    numpy = sys.modules.get("numpy.random")
    kinds = (numpy.Generator, numpy.RandomState) if numpy else ()
    return isinstance(value, (random.Random, *kinds)) and not isinstance(value, random.SystemRandom)


def _split_off(generator: Any) -> Any:
    """Gives a copy, and moves the generator on as a call in a loop would.

    The new seed comes from the generator itself, so a script that seeds it still repeats.
    """
    snapshot = copy.deepcopy(generator)
    if isinstance(generator, random.Random):
        generator.seed(generator.getrandbits(256))
    elif hasattr(generator, "bit_generator"):
        bits = generator.bit_generator
        # What `spawn` gives follows from the first seed, and not from the state.
        spawner = type(bits)([*generator.bytes(32)])
        spawner.state = snapshot.bit_generator.state
        snapshot = type(generator)(spawner)
        bits.state = type(bits)([*generator.bytes(32)]).state
    else:
        generator.seed([*generator.bytes(32)])
    return snapshot
