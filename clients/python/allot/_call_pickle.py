"""Pickles a call, with what its script defines."""

import copy
import functools
import io
import os
import pickle
import random
import sys
import threading
from types import CodeType, FunctionType
from typing import Any

import cloudpickle

from allot import _callee

cloudpickle.register_pickle_by_value(_callee)

# By process, as a fork can inherit a lock that is held.
_locks: dict[int, threading.Lock] = {}


def dumps(call: tuple[object, object, object]) -> tuple[bytes, list[type]]:
    """The pickle, and the classes in it to which the outcome may refer."""
    file = io.BytesIO()
    pickler = _CallPickler(file)
    pickler.take_stream(call[0])
    decimal = sys.modules.get("decimal")
    precision = decimal and _callee.Step(decimal.setcontext, decimal.getcontext())
    # The lists are complete by the time that their turn comes.
    pickler.dump((call, pickler.definitions, pickler.hooks, precision))
    bases = (kind for kind in pickler.definitions if type.__subclasses__(kind))
    if pickler.lists_subclasses and (base := next(bases, None)):
        raise pickle.PicklingError(
            f"__subclasses__ would miss those of {base.__name__} that the call does not name;"
            f" import {base.__name__} and its subclasses from a module"
        )
    return file.getvalue(), pickler.definitions


class _CallPickler(_callee.Pickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.definitions: list[type] = []
        self.lists_subclasses = False
        self._snapshots: dict[int, Any] = {}

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self._snapshots:
            return self._snapshots[id(value)].__reduce_ex__(self.proto)
        if isinstance(value, CodeType):
            self.lists_subclasses |= "__subclasses__" in value.co_names
        reduced = super().reducer_override(value)
        if reduced is NotImplemented:
            return reduced
        if isinstance(value, FunctionType):
            _attributes, slots = reduced[2]
            for used in slots["__globals__"].values():
                self.take_stream(used)
        elif isinstance(value, type) and len(reduced) > 2:
            self.definitions.append(value)
        return reduced

    def take_stream(self, used: Any) -> None:
        if isinstance(used, functools.partial):
            self.take_stream(used.func)
        elif isinstance(used, FunctionType) and vars(used).get("__wrapped__", used) is not used:
            self.take_stream(vars(used)["__wrapped__"])
        value = used.__self__ if isinstance(used, _callee.METHODS) else used
        if _is_generator(value) and not _callee.home_of(value) and id(value) not in self._snapshots:
            with _locks.setdefault(os.getpid(), threading.Lock()):
                self._snapshots[id(value)] = _split_off(value)


def _is_generator(value: object) -> bool:
    numpy = sys.modules.get("numpy.random")
    kinds = (numpy.Generator, numpy.RandomState) if numpy else ()
    return isinstance(value, (random.Random, *kinds))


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
