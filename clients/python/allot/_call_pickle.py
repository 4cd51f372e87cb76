"""Pickles a call, with what its script defines."""

import copy
import enum
import functools
import io
import operator
import os
import pickle
import random
import sys
import threading
from collections.abc import Callable
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from allot import _callee, _globals

cloudpickle.register_pickle_by_value(_callee)
cloudpickle.register_pickle_by_value(_globals)

# Globals that a call does not name may well be unused, so they must not make it too large.
_UNNAMED_GLOBALS_BYTES = 150_000
# By process, as a fork can inherit a lock that is held.
_locks: dict[int, threading.Lock] = {}


def dumps(call: tuple[object, object, object]) -> tuple[bytes, list[type]]:
    """The pickle, and the classes in it to which the outcome may refer."""
    file = io.BytesIO()
    pickler = _CallPickler(file)
    pickler.take_stream(call[0])
    decimal = sys.modules.get("decimal")
    precision = decimal and _callee.Step(decimal.setcontext, decimal.getcontext())
    whole = _then(call, pickler.unnamed_globals)
    # The lists are complete by the time that their turn comes.
    pickler.dump((whole, pickler.definitions, pickler.hooks, precision))
    bases = (kind for kind in pickler.definitions if type.__subclasses__(kind))
    if pickler.lists_subclasses and (base := next(bases, None)):
        raise pickle.PicklingError(
            f"__subclasses__ would miss those of {base.__name__} that the call does not name;"
            f" import {base.__name__} and its subclasses from a module"
        )
    return file.getvalue(), pickler.definitions


class _Late:
    """Stands for what a function returns once the pickler has come this far."""

    def __init__(self, function: Callable[[], object]) -> None:
        self._function = function

    def __reduce__(self) -> Any:
        return operator.getitem, ((self._function(),), 0)


def _then(value: object, function: Callable[[], object]) -> object:
    """Loads as the value. What the function returns is pickled after it."""
    return _callee.Step(operator.getitem, (value, _Late(function)), 0)


class _CallPickler(_callee.Pickler):
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.definitions: list[type] = []
        self.lists_subclasses = False
        self._snapshots: dict[int, Any] = {}
        # Inside a function or a class is what a fork would inherit. Outside are the arguments.
        self._open_definitions = 0
        self._readers_by_text: list[FunctionType] = []
        self._whole_namespaces: set[int] = set()
        self._travelling: dict[int, bool] = {}

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self._snapshots:
            return self._snapshots[id(value)].__reduce_ex__(self.proto)
        if isinstance(value, CodeType):
            self.lists_subclasses |= "__subclasses__" in value.co_names
        if value is sys.modules["__main__"]:
            raise _main_module_error()
        reduced = super().reducer_override(value)
        if reduced is NotImplemented:
            if self._open_definitions and not isinstance(value, (type, enum.Enum)):
                return _globals.reduce_without_new(value, self.proto, self._travels)
            return reduced
        if isinstance(value, FunctionType):
            self._note_globals(value, reduced[2][1]["__globals__"])
        elif isinstance(value, type) and len(reduced) > 2:
            self.definitions.append(value)
        else:
            return reduced
        self._open_definitions += 1
        return *reduced[:2], _then(reduced[2], self._close_definition), *reduced[3:]

    def _close_definition(self) -> None:
        self._open_definitions -= 1

    def _travels(self, kind: type) -> bool:
        if id(kind) not in self._travelling:
            reduced = cloudpickle.CloudPickler.reducer_override(self, kind)
            self._travelling[id(kind)] = reduced is not NotImplemented
        return self._travelling[id(kind)]

    def _note_globals(self, function: FunctionType, named: dict[str, Any]) -> None:
        for used in named.values():
            self.take_stream(used)
        namespace, code = function.__globals__, function.__code__
        if namespace.get("__name__") == "__main__" and _globals.opens_main_module(code):
            raise _main_module_error()
        if _globals.reads_by_text(code) and id(namespace) not in self._whole_namespaces:
            self._whole_namespaces.add(id(namespace))
            self._readers_by_text.append(function)

    def unnamed_globals(self) -> object:
        """A function that can look up any global gets them all."""
        if not self._readers_by_text:
            return None
        self._open_definitions += 1
        reader = self._readers_by_text.pop()
        values = _what_can_travel(reader.__globals__)
        for value in values.values():
            self.take_stream(value)
        return _then(_callee.Step(_globals.set_all, reader, values), self.unnamed_globals)

    def take_stream(self, used: Any) -> None:
        if isinstance(used, functools.partial):
            self.take_stream(used.func)
        elif isinstance(used, FunctionType) and vars(used).get("__wrapped__", used) is not used:
            self.take_stream(vars(used)["__wrapped__"])
        value = used.__self__ if isinstance(used, _callee.METHODS) else used
        if _is_generator(value) and not _callee.home_of(value) and id(value) not in self._snapshots:
            with _locks.setdefault(os.getpid(), threading.Lock()):
                self._snapshots[id(value)] = _split_off(value)


def _main_module_error() -> Exception:
    return pickle.PicklingError("on a peer, the module __main__ is not the script; use globals()")


class _Scales(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _UNNAMED_GLOBALS_BYTES:
            raise _callee.TooLargeError
        return super().write(data)


class _TrialPickler(_callee.Pickler):
    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, (ModuleType, type, FunctionType)):
            module = value.__name__ if isinstance(value, ModuleType) else str(value.__module__)
            travels = isinstance(value, FunctionType) and module == _callee.__name__
            if module.partition(".")[0] == "allot" and not travels:
                raise pickle.PicklingError("a peer need not have the allot package")
        return super().reducer_override(value)


def _what_can_travel(namespace: dict[str, Any]) -> dict[str, Any]:
    """The smallest go first. Each of the others becomes a stand-in that says why it is missing."""
    values = {name: each for name, each in namespace.copy().items() if name != "__builtins__"}
    too_large = "it is too large to go unless the function names it"
    sizes, causes = {}, {}
    for name, value in values.items():
        try:
            _TrialPickler(scales := _Scales()).dump(value)
            sizes[name] = scales.tell()
        except Exception as error:
            causes[name] = too_large if isinstance(error, _callee.TooLargeError) else str(error)
    total = 0
    for name in sorted(sizes, key=sizes.__getitem__):
        total += sizes[name]
        if total > _UNNAMED_GLOBALS_BYTES:
            causes[name] = too_large
    for name, cause in causes.items():
        message = f"the global {name} did not travel with the call: {cause}"
        values[name] = _callee.Step(_globals.left_behind, message)
    return values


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
