"""Pickles a call, with what its script defines."""

import copy
import io
import random
import sys
from collections.abc import Iterator
from itertools import count
from types import FunctionType
from typing import Any

from allot import _callee

# By a global's name: the random generator that it holds, and the turns of calls that take it.
_generators: dict[tuple[str, str], tuple[object, Iterator[int]]] = {}


def dumps(call: object) -> tuple[bytes, list[object]]:
    """The pickle, and the classes and functions in it to which the outcome may refer."""
    file = io.BytesIO()
    pickler = _CallPickler(file)
    # The list is complete by the time that its turn comes.
    pickler.dump((call, pickler.definitions))
    return file.getvalue(), pickler.definitions


class _CallPickler(_callee.Pickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.definitions: list[object] = []
        self._turns: dict[int, int] = {}

    def reducer_override(self, value: Any) -> Any:
        if turn := self._turns.get(id(value)):
            return _own_stream(value, turn).__reduce_ex__(self.proto)
        reduced = super().reducer_override(value)
        if reduced is NotImplemented:
            return reduced
        if isinstance(value, FunctionType):
            _attributes, slots = reduced[2]
            for name, used in slots["__globals__"].items():
                self._count_use((value.__module__, name), used)
            # A closure has state, which the call may change.
            if value.__closure__ is None:
                self.definitions.append(value)
        elif isinstance(value, type):
            self.definitions.append(value)
        return reduced

    def _count_use(self, name: tuple[str, str], value: Any) -> None:
        if isinstance(value, _callee.METHODS):
            value = value.__self__
        if _is_generator(value) and not _callee.home_of(value) and id(value) not in self._turns:
            if _generators.setdefault(name, (value, count()))[0] is not value:
                _generators[name] = value, count()
            self._turns[id(value)] = next(_generators[name][1])


def _is_generator(value: object) -> bool:
    numpy = sys.modules.get("numpy.random")
    kinds = (numpy.Generator, numpy.RandomState) if numpy else ()
    return isinstance(value, (random.Random, *kinds))


def _own_stream(generator: Any, turn: int) -> Any:
    """Copies of a script's generator would all draw the same numbers, which calls in a loop do not.

    The new seed comes from the generator's state, so a script that seeds it still repeats.
    """
    generator = copy.deepcopy(generator)
    if isinstance(generator, random.Random):
        generator.seed(f"{generator.getrandbits(256)} {turn}")
    elif hasattr(generator, "bit_generator"):
        bits = generator.bit_generator
        return type(generator)(type(bits)([*generator.bytes(32), turn]))
    else:
        generator.seed([*generator.bytes(32), turn])
    return generator
