"""Pickles a call, with what its script defines."""

import copyreg
import enum
import functools
import gc
import io
import operator
import os
import pickle
import sys
from collections.abc import Callable, Sequence
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import cloudpickle

from allot import _annotations, _checks, _environment, _globals, _pickler, _program
from allot._changed_modules import PLAIN, SetUp, checks_of_modules, refuse_changes
from allot._comparison import Expected
from allot._exit_code import PLAIN_EXIT
from allot._generators import Generators, Probe
from allot._imported import Home, ImportedObjects
from allot._own_code import is_own_module
from allot._parcel import COMPARED, Pieces, TooLargeError
from allot._preload import module_of
from allot._shared_arrays import SharedArrays, SharedMemory

cloudpickle.register_pickle_by_value(_pickler)
cloudpickle.register_pickle_by_value(_annotations)
cloudpickle.register_pickle_by_value(_globals)
cloudpickle.register_pickle_by_value(_checks)

# Globals that a call does not name may well be unused, so they must not make it too large.
_UNNAMED_GLOBALS_BYTES = 150_000
_MOST_SHARED_CLASSES = 16
_HELPERS = _pickler.__name__, _annotations.__name__
_CODE = type, FunctionType, _pickler.CACHED


class Head(NamedTuple):
    """The pickle of a function, with its arguments unless it serves several calls."""

    pieces: Pieces
    # The classes in it, to which arguments and outcomes may refer.
    definitions: list[type]
    modules: frozenset[str]
    has_generator: bool
    # A library may note each subclass that is made, so it must see those of one call only.
    needs_new_process: bool
    has_set_up: bool
    expected: Expected | None
    folder: str
    # Those that the code reaches in a way that cannot be followed, by their ids.
    copied_generators: dict[int, object]
    checked: set[tuple[Any, ...]]


class PickledCall(NamedTuple):
    head: Head
    arguments: bytes = b""
    modules: frozenset[str] = frozenset()

    def size_after(self, last: "PickledCall") -> int:
        shares_head = self.arguments and self.head is last.head and not self.head.has_generator
        return len(self.arguments) + (0 if shares_head else self.head.pieces.size)

    def may_follow(self, last: "PickledCall") -> bool:
        """In one process. An initializer runs once there, and sets up only its own pickle."""
        is_set_up = not self.head.has_set_up or self.head is last.head
        return is_set_up and not self.head.needs_new_process


def dumps(
    bare: tuple[object, object, object], set_up: SetUp = PLAIN, classes: Sequence[type] = ()
) -> Head:
    """Its pieces refer to the call's large arrays, so they must be used before those change."""
    generators, arrays = Generators(), SharedArrays()
    generators.take(bare[0])
    # In one pickle, the initializer and the function have the same globals.
    call = *bare, set_up.call
    (pickler := _CallPickler(pieces := Pieces(), generators, arrays, set_up)).dump_call(
        call, classes
    )
    arrays_overlap = arrays.plan()
    if (imported := pickler.imported_objects()) or arrays_overlap:
        pickler = _CallPickler(pieces := Pieces(), generators, arrays, set_up)
        pickler.dump_call(call, classes, imported)
    _environment.refuse_copy(pieces)
    if expected := refuse_changes(generators, pickler.modules, set_up):
        tail = pickle.dumps((_program.comparison(), *expected))
        pieces.write(tail + len(tail).to_bytes(4, "little") + COMPARED)
    bases = (kind for kind in pickler.definitions if type.__subclasses__(kind))
    if pickler.lists_subclasses and (base := next(bases, None)):
        raise pickle.PicklingError(
            f"__subclasses__ would miss those of {base.__name__} that the call does not name;"
            f" import {base.__name__} and its subclasses from a module"
        )
    ancestors = (base for kind in pickler.definitions for base in (*kind.__mro__, type(kind)))
    packages = {
        base.__module__.partition(".")[0] for base in ancestors if not pickler.travels(base)
    }
    return Head(
        pieces,
        pickler.definitions,
        frozenset(pickler.modules),
        has_generator=bool(generators.snapshots),
        needs_new_process=not packages <= sys.stdlib_module_names,
        has_set_up=set_up.call is not None,
        expected=expected,
        folder=_program_folder(),
        copied_generators=pickler.copied_generators,
        checked=pickler.checked,
    )


class RowPickler:
    """Pickles the calls of a `map`. As far as it can, it pickles their function only once."""

    def __init__(self, function: object, set_up: SetUp = PLAIN) -> None:
        self._function = function
        self._set_up = set_up
        self._head: Head | None = None
        self._classes: list[type] = []
        self._draws = functools.cache(self._check)
        # Arguments' code for which the function's pickle has too little to compare.
        self._compared: list[Any] = []

    def _check(self, definition: object, modules: frozenset[str]) -> bool:
        """Whether an argument's code must be in one pickle with the function, as it leads to a
        generator, or to more for a peer to compare. It raises if it would lack a change.
        """
        (probe := Probe()).follow(definition)
        if probe.snapshots:
            return True
        probe.follow(self._function)
        checked = {check[:3] for check in checks_of_modules(probe, self._set_up)}
        expected = refuse_changes(probe, {*modules, module_of(definition)}, self._set_up)
        head = self._head
        is_compared = not expected or (head and _covers(head.expected, expected))
        if is_compared and (not checked or (head and checked <= head.checked)):
            return False
        self._compared.append(definition)
        return True

    def dump(self, row: tuple[Any, ...]) -> PickledCall:
        bare: tuple[object, object, object] = self._function, (), {}
        head = self._head = self._head or _copied(dumps(bare, self._set_up, self._classes))
        if head.has_generator:
            self._head = None
        if _pickler.ATOMS.issuperset(map(type, row)):
            return PickledCall(head, pickle.dumps((row,)))
        pickler = _ArgumentPickler(
            pieces := Pieces(), head.definitions, lambda code: self._draws(code, head.modules)
        )
        try:
            pickler.dump((row,))
            _environment.refuse_copy(pieces)
            return PickledCall(head, b"".join(pieces), frozenset(pickler.modules))
        except _DefinitionError:
            whole = _copied(dumps((self._function, row, {}), self._set_up))
        known = set(map(id, head.definitions))
        new = [kind for kind in whole.definitions if id(kind) not in known]
        new += self._compared
        self._compared = []
        if new and len(self._classes) < _MOST_SHARED_CLASSES:
            self._classes += new
            self._draws.cache_clear()
            self._head = None
        return PickledCall(whole)


def _program_folder() -> str:
    try:
        return os.getcwd()  # noqa: PTH109
    except OSError:
        return "/"


def _covers(has: Expected | None, needs: Expected) -> bool:
    pairs: Any = zip(has or needs, needs, strict=True)
    return has is not None and all({*n} <= {*h} for h, n in pairs)


def _copied(head: Head) -> Head:
    return head._replace(pieces=Pieces(map(bytes, head.pieces)))


class _DefinitionError(Exception):
    """An argument has code or a check that must travel in one pickle with the call's own."""


class _ArgumentPickler(_annotations.AnnotationsPickler, _pickler.ReferringPickler):
    def __init__(self, file: object, definitions: list[type], draws: Callable[[Any], bool]) -> None:
        super().__init__(file, definitions)
        self._draws = draws
        self._shared = SharedMemory()
        self.modules: set[str] = set()

    def reducer_override(self, value: Any) -> Any:
        self.modules.add(module_of(value))
        reduced = self._shared.reduce(value) or super().reducer_override(value)
        is_definition = reduced is not NotImplemented and isinstance(value, (type, FunctionType))
        is_module = isinstance(value, ModuleType)
        if (
            is_definition
            or self._shared.found
            or (is_module and is_own_module(value.__name__))
            or value is sys.modules["__main__"]
        ):
            raise _DefinitionError
        if isinstance(value, _CODE) and self._draws(value):
            raise _DefinitionError
        return reduced


class _Late:
    """Stands for what a function returns once the pickler has come this far."""

    def __init__(self, function: Callable[[], object]) -> None:
        self._function = function

    def __reduce__(self) -> Any:
        return operator.getitem, ((self._function(),), 0)


def _then(value: object, function: Callable[[], object]) -> object:
    """Loads as the value. What the function returns is pickled after it."""
    return _pickler.Step(operator.getitem, (value, _Late(function)), 0)


def _after(first: object, value: object) -> object:
    """Loads as the value, once the other is loaded."""
    return _pickler.Step(operator.getitem, (first, value), 1)


class _CallPickler(_annotations.AnnotationsPickler):
    def __init__(
        self, file: object, generators: Generators, arrays: SharedArrays, set_up: SetUp
    ) -> None:
        super().__init__(file)
        self._set_up = set_up
        self.definitions: list[type] = []
        self.modules: set[str] = set()
        self.lists_subclasses = False
        self._generators = generators
        self._arrays = arrays
        self._imported = ImportedObjects()
        # Inside a function or a class is what a fork would inherit. Outside are the arguments.
        self._open_definitions = 0
        self._readers_by_text: list[FunctionType] = []
        self._whole_namespaces: set[int] = set()
        self._travelling: dict[int, bool] = {}
        self._shared = SharedMemory()
        self.copied_generators: dict[int, object] = {}
        self.checked: set[tuple[Any, ...]] = set()
        self._kinds_of_generator = _checks.kinds_of_generator()
        # A NumPy generator stands for the one inside it.
        self._inner_generators: set[int] = set()

    def dump_call(
        self,
        call: tuple[object, ...],
        classes: Sequence[type],
        imported: Sequence[tuple[Any, Home]] = (),
    ) -> None:
        decimal = sys.modules.get("decimal")
        precision = decimal and _pickler.Step(decimal.setcontext, decimal.getcontext())
        whole = _then(_then(call, lambda: classes) if classes else call, self.unnamed_globals)
        # Sentinels are tied first, as the others may hold them.
        for is_sentinel in False, True:
            if part := [each for each in imported if (type(each[0]) is object) == is_sentinel]:
                whole = _after(
                    _Late(functools.partial(self._tie, part, call[3] is not None)), whole
                )
        locks = [_pickler.Step(type(each).setflags, each, False) for each in self._arrays.read_only]
        # The lists are complete by the time that their turn comes.
        rest = self.definitions, self.hooks, precision, self._generators.of_modules
        self.dump((whole, *rest, *locks, _Late(self._all_checks)))

    def _all_checks(self) -> object:
        checks = checks_of_modules(self._generators, self._set_up)
        self.checked = {check[:3] for check in checks}
        locked = (each for each in self._arrays.read_only if not each.dtype.hasobject)
        checks += ((_checks.unwritten, each) for each in (*self._shared.found, *locked))
        if self.copied_generators:
            checks.append((_checks.draws, self.copied_generators))
        return checks

    def _note_generator(self, generator: Any) -> None:
        snapshot = self._generators.snapshots.get(id(generator))
        is_copied = snapshot is None and id(generator) not in self._inner_generators
        if is_copied and self._open_definitions and not _pickler.home_of(generator):
            self.copied_generators[id(generator)] = generator
        inner = getattr(snapshot or generator, "_bit_generator", None)
        self._inner_generators.update((id(snapshot), id(inner)))

    def imported_objects(self) -> list[tuple[Any, Home]]:
        """Those of the call that it has dumped, unless they have another way to travel."""
        reach = self._generators
        self._imported.note_shared(
            lambda v: reach.reads_in_module(v) and id(v) not in reach.snapshots
        )
        if self._imported.found:
            self._imported.note_parts(value for _, value in self.memo.copy().values())
        return [each for each in self._imported.found.values() if not _pickler.home_of(each[0])]

    def _tie(self, imported: Sequence[tuple[Any, Home]], has_set_up: bool) -> object:
        """From here on each stands for its module's own object."""
        finders = [self._finder(value, home, has_set_up=has_set_up) for value, home in imported]
        self._open_definitions += 1

        def redirect() -> None:
            # Only the memo can redirect a plain dict or list, for which no hook is called.
            memo = self.memo.copy()
            for (value, _), finder in zip(imported, finders, strict=True):
                place, copied = memo.pop(id(finder))[0], memo.get(id(value))
                memo[id(value)] = place, value
                # Its size gives the next object's place.
                if copied:
                    memo[id(finder)] = copied[0], finder
            self._close_definition()
            self.memo: Any = memo

        return _then(finders, redirect)

    @staticmethod
    def _finder(value: object, home: Home, *, has_set_up: bool) -> object:
        if home[0] == "sys":
            return _pickler.Step(getattr, sys, home[1])
        if type(value) is object:
            return _pickler.Step(_globals.find, *home)
        # An initializer must reach the module's own, whatever the script has done to it here.
        return _pickler.Step(_globals.look_up, *home, *([] if has_set_up else [value]))

    def reducer_override(self, value: Any) -> Any:
        if issubclass(type(value), self._kinds_of_generator):
            self._note_generator(value)
        if id(value) in self._generators.snapshots:
            return self._generators.reduce(value, self.proto)
        if id(value) in self._arrays.reductions:
            return self._arrays.reductions[id(value)]
        if isinstance(value, (*_CODE, ModuleType)):
            self._generators.follow(value)
        if isinstance(value, CodeType):
            self.lists_subclasses |= "__subclasses__" in value.co_names
        if value is sys.modules["__main__"]:
            raise _main_module_error()
        if value is PLAIN_EXIT or value is sys.exit:
            return getattr, (sys, "exit")
        if name := _environment.name_of(value):
            if not self._open_definitions:
                raise pickle.PicklingError(f"os.{name} does not travel; {_environment.ADVICE}")
            return getattr, (os, name)
        self.modules.add(module_of(value))
        if mapped := self._shared.reduce(value):
            return mapped
        reduced = super().reducer_override(value)
        if reduced is NotImplemented:
            if self._open_definitions and not isinstance(value, (type, enum.Enum)):
                return self._reduce_global(value)
            return reduced
        if isinstance(value, FunctionType) and not _pickler.is_dispatcher(value):
            self._note_globals(value, reduced[2][1]["__globals__"])
        elif isinstance(value, type) and len(reduced) > 2:
            self.definitions.append(value)
            self._arrays.hold(dict(vars(value)))
            for name, member in vars(value).items():
                self._imported.note(member, name)
        elif not (_pickler.is_dispatcher(value) or type(value) is _pickler.CACHED):
            return reduced
        self._open_definitions += 1
        return *reduced[:2], _then(reduced[2], self._close_definition), *reduced[3:]

    def _reduce_global(self, value: object) -> Any:
        self._arrays.note(value)
        kind = type(value)
        is_own = self.travels(kind) or is_own_module(str(kind.__module__))
        if is_own or kind is SimpleNamespace:
            self._arrays.hold(gc.get_referents(value))
        if kind in copyreg.dispatch_table:
            return NotImplemented
        return _globals.reduce(value, self.proto, self.travels, is_own=is_own)

    def _close_definition(self) -> None:
        self._open_definitions -= 1

    def travels(self, kind: type) -> bool:
        if id(kind) not in self._travelling:
            reduced = cloudpickle.CloudPickler.reducer_override(self, kind)
            self._travelling[id(kind)] = reduced is not NotImplemented
        return self._travelling[id(kind)]

    def _note_globals(self, function: FunctionType, named: dict[str, Any]) -> None:
        for name, used in named.items():
            self._generators.take_within(used, function)
            self._imported.note(used, name)
        cells = gc.get_referents(*function.__closure__ or ())
        for used in *cells, *gc.get_referents(function.__defaults__, function.__kwdefaults__):
            self._imported.note(used)
        self._arrays.hold((named, cells, function.__defaults__, function.__kwdefaults__))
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
        for name, value in values.items():
            self._generators.take(value)
            self._imported.note(value, name)
        self._arrays.hold(values)
        return _then(_pickler.Step(_globals.set_all, reader, values), self.unnamed_globals)


def _main_module_error() -> Exception:
    return pickle.PicklingError("on a peer, the module __main__ is not the script; use globals()")


class _Scales(io.BytesIO):
    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > _UNNAMED_GLOBALS_BYTES:
            raise TooLargeError
        return super().write(data)


class _TrialPickler(_annotations.AnnotationsPickler):
    def __init__(self, file: object, private: _environment.Values) -> None:
        super().__init__(file)
        self._private = private

    def persistent_id(self, value: object) -> None:
        if value in self._private:
            raise pickle.PicklingError(
                "it holds an environment variable's value, so it goes only if the function names it"
            )

    def reducer_override(self, value: Any) -> Any:
        if name := _environment.name_of(value):
            return getattr, (os, name)
        if isinstance(value, (ModuleType, type, FunctionType)):
            module = value.__name__ if isinstance(value, ModuleType) else str(value.__module__)
            travels = isinstance(value, FunctionType) and module in _HELPERS
            if module.partition(".")[0] == "allot" and not travels:
                raise pickle.PicklingError("a peer need not have the allot package")
        return super().reducer_override(value)


def _what_can_travel(namespace: dict[str, Any]) -> dict[str, Any]:
    """The smallest go first. Each of the others becomes a stand-in that says why it is missing."""
    values = {name: each for name, each in namespace.copy().items() if name != "__builtins__"}
    too_large = "it is too large to go unless the function names it"
    sizes, causes = {}, {}
    private = _environment.Values()
    for name, value in values.items():
        try:
            _TrialPickler(scales := _Scales(), private).dump(value)
            _environment.refuse_copy([scales.getvalue()])
            sizes[name] = scales.tell()
        except Exception as error:
            causes[name] = too_large if isinstance(error, TooLargeError) else str(error)
    total = 0
    for name in sorted(sizes, key=sizes.__getitem__):
        total += sizes[name]
        if total > _UNNAMED_GLOBALS_BYTES:
            causes[name] = too_large
    for name, cause in causes.items():
        message = f"the global {name} did not travel with the call: {cause}"
        values[name] = _pickler.Step(_globals.left_behind, message)
    return values
