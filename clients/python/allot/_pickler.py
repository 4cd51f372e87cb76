"""Pickles classes, enums and exceptions more faithfully than cloudpickle. Part of `_program`."""

import abc
import contextlib
import dis
import enum
import functools
import io
import pickle
import sys
import types
from typing import Any, NewType

import cloudpickle

from allot._parcel import Pieces

ATOMS = frozenset((type(None), bool, int, float, str))
METHODS = (types.MethodType, types.BuiltinMethodType)
CACHED = type(functools.cache(id))
_DISPATCHER: Any = functools.singledispatch(id)
# Objects of which a process has one. With a copy of the first two, all calls would draw the same
# numbers, and dataclasses know the others by identity.
_SINGLETONS = {
    "random": ["_inst"],
    "numpy.random.mtrand": ["_rand"],
    "dataclasses": ["MISSING", "_FIELD", "_FIELD_CLASSVAR", "_FIELD_INITVAR"],
}
# Loading an object may call these, so they are the first of a class's attributes to arrive.
_FIRST = (
    *("__new__", "__hash__", "__eq__", "__getattribute__", "__getattr__", "__setattr__"),
    *("__setstate__", "__setitem__", "append", "extend", "_missing_", "__dataclass_fields__"),
)
_CLASS_HOOKS = ("__init_subclass__",)
_METACLASS_HOOKS = (*_CLASS_HOOKS, "__prepare__", "__new__", "__init__", "__setattr__")


def home_of(value: object) -> str | None:
    for module, names in _SINGLETONS.items():
        if module in sys.modules:
            for name in names:
                if getattr(sys.modules[module], name, None) is value:
                    return f"{module}:{name}"
    return None


class Step:
    """A call that is made at its place in the pickle."""

    def __init__(self, function: Any, *args: object) -> None:
        self._reduced = function, args

    def __reduce__(self) -> Any:
        return self._reduced


class Pickler(cloudpickle.CloudPickler):  # type: ignore[misc]
    """Dump `hooks` last, in the same pickle as the value."""

    def __init__(self, file: object) -> None:
        super().__init__(file)
        self.hooks: list[Step] = []
        # Each cell is kept beside the empty one that stands for it, so that its id is not reused.
        self._cells: dict[int, tuple[types.CellType, types.CellType]] = {}

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, BaseException):
            return self._reduce_error(value)
        if home := home_of(value):
            import pkgutil

            return pkgutil.resolve_name, (home,)
        # These two are pickled by name, which is of no use where they have to travel.
        if type(value) is CACHED and hasattr(value, "cache_parameters") and is_local(value):
            return _cached, (value.__wrapped__, value.cache_parameters()), _added_to(value)
        if isinstance(value, NewType) and is_local(value):
            return NewType, (vars(value)["__name__"], value.__supertype__), vars(value)
        if type(value) is io.TextIOWrapper:
            return self._reduce_text_file(value)
        reduced = super().reducer_override(value)
        maker = None if reduced is NotImplemented else reduced[0].__name__
        if maker and is_dispatcher(value):
            state = dict(value.registry), _added_to(value)
            return functools.singledispatch, (value.__wrapped__,), state, None, None, _register
        if maker and isinstance(value, types.FunctionType):
            return self._reduce_function(value, reduced)
        if maker == "_make_skeleton_class":
            reduced[1][3].pop("__slots__", None)
            reduced[1][3].update(_first_namespace(value))
            return self._reduce_class(value, reduced)
        if maker == "_make_skeleton_enum":
            return _reduce_enum(value, self._reduce_class(value, reduced, value.__members__))
        return reduced

    def _reduce_function(self, function: types.FunctionType, reduced: Any) -> Any:
        """cloudpickle gives each function new cells, and misses what a class in it reads."""
        *arguments, cells = reduced[1]
        if function.__closure__:
            pairs = zip(function.__closure__, cells, strict=True)
            cells = tuple(self._cells.setdefault(id(pair[0]), pair)[1] for pair in pairs)
        namespace = function.__globals__
        for name in filter(namespace.__contains__, _read_by_classes(function.__code__)):
            reduced[2][1]["__globals__"][name] = namespace[name]
        return reduced[0], (*arguments, cells), *reduced[2:]

    def _reduce_text_file(self, file: io.TextIOWrapper) -> Any:
        """cloudpickle copies its text, but takes its position in bytes for one in characters."""
        maker, arguments = self.dispatch_table[type(file)](file)
        if isinstance(copy := arguments[0], io.StringIO):
            if file.writable():
                cause = f"what is written to {file.name} would be lost; open it where it is used"
                raise pickle.PicklingError(cause)
            position, text = file.tell(), copy.getvalue()
            left = len(file.read())
            file.seek(0)
            file.read()
            # It has noted its line ends only if it takes each kind for one.
            io.StringIO.__init__(copy, text, "" if file.newlines else "\n")
            copy.seek(len(text) - left)
            file.seek(position)
        return maker, arguments

    def _reduce_class(self, kind: type, reduced: Any, members: Any = ()) -> Any:
        """cloudpickle makes an empty class, loads its attributes, and only then sets them.

        Objects of the class that are loaded meanwhile would hash, or take their state, as those of
        its base do. So each attribute is set as it arrives, and to use one earlier is an error.
        The script's hooks have run once, and what they did travels, so they are set last of all.
        """
        given = _repeated_attributes(kind) | reduced[2][0]
        own = {name: given[name] for name in vars(kind) if name in given and name not in members}
        own = {name: each for name, each in own.items() if not _is_slot_of(kind, each)}
        names = _METACLASS_HOOKS if issubclass(kind, type) else _CLASS_HOOKS
        hooks = {name: own.pop(name) for name in names if name in own}
        self.hooks += (Step(type.__setattr__, kind, *hook) for hook in hooks.items())
        # It stands for a registry, which only cloudpickle can put back.
        rest = {"_abc_impl": own.pop("_abc_impl")} if "_abc_impl" in own else {}
        absent = [name for name, each in own.items() if name[-1] != "_" or hasattr(each, "__get__")]
        order = dict.fromkeys(name for name in (*_FIRST, *own) if name in own)
        steps = [Step(setattr, kind, name, own[name]) for name in order]
        steps += (Step(abc.ABCMeta.register, base, kind) for base in _registrars(kind))
        state = rest, (Step(_mark_absent, kind, absent), steps, hooks, _virtual_heirs(kind))
        return *reduced[:2], state, *reduced[3:]

    def _reduce_error(self, value: BaseException) -> Any:
        """Pickle calls an exception's class with `args`, which most constructors do not expect."""
        classes = type(value).__mro__
        builtin: Any = next(each for each in classes if each.__module__ == "builtins")
        own = classes[: classes.index(builtin)]
        if any("__reduce__" in vars(each) or "__reduce_ex__" in vars(each) for each in own):
            return NotImplemented
        _, arguments, *state = builtin.__reduce__(value)
        if builtin.__name__.endswith("ExceptionGroup"):
            arguments = builtin.message.__get__(value), builtin.exceptions.__get__(value)
        members = (item for each in own if "__slots__" in vars(each) for item in vars(each).items())
        slots = (name for name, member in members if type(member) is types.MemberDescriptorType)
        fields = {name: getattr(value, name) for name in slots if hasattr(value, name)}
        fields |= _builtin_fields(value, builtin) | dict(*state, args=value.args)
        return _new_error, (type(value), builtin, arguments), fields, None, None, _set_fields


class ReferringPickler(Pickler):
    """Names the classes that both sides have by their places, as a copy would overwrite them."""

    def __init__(self, file: object, definitions: list[type]) -> None:
        super().__init__(file)
        self._places = {id(each): place for place, each in enumerate(definitions)}

    def persistent_id(self, value: object) -> int | None:
        return self._places.get(id(value))


class _ReferringUnpickler(pickle.Unpickler):
    definitions: list[type]

    def persistent_load(self, place: int) -> object:
        return self.definitions[place]


def dump_value(value: object, definitions: list[type]) -> Pieces:
    if type(value) in ATOMS:
        return Pieces([pickle.dumps((value,))])
    pieces = Pieces()
    # Looking for those classes takes a call of Python for each object.
    pickler = ReferringPickler(pieces, definitions) if definitions else Pickler(pieces)
    pickler.dump((value, pickler.hooks))
    return pieces


def load_value(data: bytes | memoryview, definitions: list[type]) -> Any:
    if not definitions:
        return pickle.loads(data)[0]
    unpickler = _ReferringUnpickler(io.BytesIO(data))
    unpickler.definitions = definitions
    return unpickler.load()[0]


def _repeated_attributes(kind: type) -> dict[str, Any]:
    """cloudpickle leaves out what a base has too, though the two can change or be hidden apart."""
    # The enum module fills these in as it makes a class.
    made = "_" if isinstance(kind, enum.EnumMeta) else ("__slots__", "__abstractmethods__")
    return {
        name: each
        for name, each in vars(kind).items()
        if not name.startswith(made)
        and any(name in vars(base) and vars(base)[name] is each for base in kind.__bases__)
    }


def _is_slot_of(kind: type, value: object) -> bool:
    return type(value) is types.MemberDescriptorType and value.__objclass__ is kind


def _registered(kind: type) -> list[type]:
    """The classes that were passed to its `register`."""
    if not isinstance(kind, abc.ABCMeta):
        return []
    return [each() for each in abc._get_dump(kind)[0]]  # type: ignore[attr-defined]


def _registrars(kind: type) -> list[type]:
    """The abstract classes of `collections.abc` and `numbers` that have registered it."""
    modules = (sys.modules[name] for name in ("_collections_abc", "numbers") if name in sys.modules)
    bases = (base for module in modules for base in vars(module).values())
    return [base for base in bases if any(each is kind for each in _registered(base))]


def _virtual_heirs(kind: type) -> list[type]:
    """What a subclass has registered counts for its bases too, so that subclass must travel."""
    heirs = type.__subclasses__(kind) if isinstance(kind, abc.ABCMeta) else []
    return [heir for heir in heirs if _registered(heir) or _virtual_heirs(heir)]


def _first_namespace(kind: type) -> dict[str, Any]:
    """What must be there as the class is made. An imported base's hook may read its constants."""
    namespace: dict[str, Any] = {"__qualname__": kind.__qualname__, "__module__": kind.__module__}
    # `typing.NamedTuple` sets its own, and refuses any that are given.
    if "__slots__" in vars(kind) and not {"_fields", "__orig_bases__"} <= vars(kind).keys():
        namespace["__slots__"] = vars(kind)["__slots__"]
    if type(kind) is not type or any("__init_subclass__" in vars(b) for b in kind.__mro__[1:-1]):
        # A library's metaclass may refuse a field whose annotation has yet to arrive.
        is_plain = type(kind).__module__ in ("builtins", "abc")
        fields = () if is_plain else getattr(kind, "__annotations__", ())
        public = ((n, each) for n, each in vars(kind).items() if n[0] != "_" and n not in fields)
        namespace.update(item for item in public if type(item[1]) in (str, int, float, bool))
    return namespace


def _mark_absent(kind: type, names: list[str]) -> None:
    cause = f"{kind.__name__} is used before all of it has arrived; import it from a module"

    def call(*_args: object, **_kwargs: object) -> None:
        raise pickle.UnpicklingError(cause)

    def get(*_args: object) -> None:
        raise AttributeError(cause)

    # Python passes over a special method that it cannot get, so that one fails when it is called.
    absent = type("Absent", (), {"__get__": get})()
    for name in names:
        setattr(kind, name, call if name.endswith("__") else absent)


@functools.lru_cache(maxsize=4096)
def _read_by_classes(code: types.CodeType) -> list[str]:
    """The names that the bodies of classes in it may look up among the globals."""
    inner = (each for each in code.co_consts if isinstance(each, types.CodeType))
    names = [name for each in inner for name in _read_by_classes(each)]
    own, has_branched = {"__name__", "__annotations__"}, False
    for step in dis.get_instructions(code) if "__qualname__" in code.co_names else ():
        has_branched |= step.opcode in dis.hasjrel or step.opcode in dis.hasjabs
        if step.opname == "STORE_NAME" and not has_branched:
            own.add(step.argval)
        elif step.opname in ("LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS") and step.argval not in own:
            names.append(step.argval)
    return names


def is_local(value: Any) -> bool:
    """Whether a peer would not find it by its name."""
    found = None if value.__module__ == "__main__" else sys.modules.get(value.__module__)
    for name in value.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is not value


def is_dispatcher(value: object) -> bool:
    return isinstance(value, types.FunctionType) and value.__code__ is _DISPATCHER.__code__


def _added_to(wrapper: Any) -> dict[str, Any]:
    """The attributes that the program has given to a wrapper of `functools`."""
    made = ("cache_parameters",) if type(wrapper) is CACHED else vars(_DISPATCHER)
    given = (item for item in vars(wrapper).items() if item[0] not in ("__wrapped__", *made))
    return {n: each for n, each in given if getattr(wrapper.__wrapped__, n, made) is not each}


def _register(dispatcher: Any, state: tuple[dict[type, Any], dict[str, Any]]) -> None:
    for kind, function in state[0].items():
        dispatcher.register(kind, function)
    vars(dispatcher).update(state[1])


def _cached(function: Any, parameters: dict[str, Any]) -> Any:
    return functools.lru_cache(**parameters)(function)


def _reduce_enum(kind: Any, reduced: Any) -> Any:
    members = kind.__members__
    # With a `__new__` of its own, the text or number that a member is can differ from its value.
    base = kind._member_type_
    seeds = {name: member._value_ for name, member in members.items()}
    if base in (str, bytes, int, float):
        texts = {name: base.__getnewargs__(member)[0] for name, member in members.items()}
        # Equal ones would become aliases.
        if len(set(texts.values())) == len(set(map(id, members.values()))):
            seeds = texts
    fields = {each._name_: (each._value_, _own_fields(each)) for each in members.values()}
    further_values = [
        (value, member._name_)
        for value, member in kind._value2member_map_.items()
        if member._name_ in members and value is not member._value_
    ]
    state = reduced[5], reduced[2], fields, further_values
    return reduced[0], (*reduced[1][:3], seeds, *reduced[1][4:]), state, None, None, _fill_enum


def _own_fields(member: object) -> dict[str, Any]:
    """One that cannot travel is left out, as most calls do not use it."""
    fields = {}
    for name, value in vars(member).items():
        if not (name.startswith("_") and name.endswith("_")):
            with contextlib.suppress(Exception):
                cloudpickle.dumps(value)
                fields[name] = value
    return fields


def _fill_enum(kind: Any, state: Any) -> None:
    fill, attributes, members, further_values = state
    by_value = kind._value2member_map_
    for seed in [seed for seed, member in by_value.items() if member._name_ in members]:
        del by_value[seed]
    for name, (value, fields) in members.items():
        if kind[name]._name_ != name:
            raise pickle.UnpicklingError(f"{kind.__name__}.{name} equals another member; import it")
        vars(kind[name]).update(fields, _value_=value)
        with contextlib.suppress(TypeError):
            by_value[value] = kind[name]
    by_value.update((value, kind[name]) for value, name in further_values)
    fill(kind, attributes)


def _builtin_fields(error: BaseException, builtin: type) -> dict[str, Any]:
    """Such as `errno`, which `args` lacks if it was set later."""
    members = (item for each in builtin.__mro__[:-2] for item in vars(each).items())
    names = {name for name, member in members if type(member) is types.MemberDescriptorType}
    # The first may be anything, and the others cannot be set.
    names -= {"obj", "message", "exceptions"}
    return {name: each for name in sorted(names) if (each := getattr(error, name)) is not None}


def _new_error(kind: Any, builtin: Any, arguments: Any) -> Any:
    error = builtin.__new__(kind, *arguments)
    builtin.__init__(error, *arguments)
    return error


def _set_fields(error: BaseException, fields: dict[str, Any]) -> None:
    for name, value in fields.items():
        object.__setattr__(error, name, value)
