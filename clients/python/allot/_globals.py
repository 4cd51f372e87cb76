"""Gives a call its script's globals as a fork would, where `pickle` alone gives something else.

The functions that a pickle names travel in it, so they use only the standard library.
"""

import copyreg
import dis
import functools
import gc
import importlib
import itertools
import operator
import pickle
import sys
import weakref
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from types import CodeType, FunctionType, MappingProxyType, MemberDescriptorType
from typing import Any

_IMMUTABLE = (tuple, str, bytes, int, float, complex)
_CONTAINERS = (dict, OrderedDict, defaultdict, list, deque, set, bytearray)
_VIEWS: dict[type, Any] = {
    type(view(mapping)): view
    for view in map(operator.methodcaller, ("keys", "values", "items"))
    for mapping in ({0: 0}, OrderedDict({0: 0}))
}
_VIEWS[MappingProxyType] = MappingProxyType
# The flag of a type that is written in C.
_IMMUTABLE_TYPE = 1 << 8
_OPERATORS = "add sub mul matmul truediv floordiv mod pow lshift rshift and or xor"
_SPECIAL_METHODS = (
    "getattribute setattr call bool len iter next contains getitem setitem delitem enter exit eq"
    " ne lt le gt ge hash str repr format index int float neg abs fspath"
)


@functools.lru_cache(maxsize=4096)
def reads_by_text(code: CodeType) -> bool:
    """Whether it can use a global that it does not name."""
    names = {"LOAD_GLOBAL": ("globals", "eval", "exec"), "LOAD_ATTR": ("__globals__", "f_globals")}
    names["LOAD_NAME"] = names["LOAD_GLOBAL"]
    return any(each.argval in names.get(each.opname, ()) for each in _instructions(code))


@functools.lru_cache(maxsize=4096)
def opens_main_module(code: CodeType) -> bool:
    """As by `import __main__` or `sys.modules[__name__]`."""
    words = [each for each in _instructions(code) if isinstance(each.argval, str)]
    return any(each.opname == "IMPORT_NAME" and each.argval == "__main__" for each in words) or any(
        first.argval == "modules"
        and second.argval in ("__name__", "__main__")
        and second.opname != "LOAD_ATTR"
        for first, second in itertools.pairwise(word for word in words if word.argval != "get")
    )


def _instructions(code: CodeType) -> list[dis.Instruction]:
    inner = (each for each in code.co_consts if isinstance(each, CodeType))
    return [*dis.get_instructions(code), *itertools.chain(*map(_instructions, inner))]


def set_all(function: FunctionType, values: dict[str, Any]) -> None:
    """They get the order that they have in the script."""
    namespace = getattr(function, "__globals__")  # noqa: B009 (or `reads_by_text` would see it)
    for name, value in values.items():
        namespace[name] = namespace.pop(name, value)


def left_behind(cause: str) -> object:
    """Stands for a global that could not travel. Any use of it raises."""

    def refuse(*_args: object, **_kwargs: object) -> None:
        raise pickle.UnpicklingError(cause)

    names = [side + name for name in _OPERATORS.split() for side in ("", "r")]
    names += _SPECIAL_METHODS.split()
    return type("LeftBehind", (), {f"__{name}__": refuse for name in names})()


def set_generator(given: Any, module: str, *path: str) -> Any:
    """In place, as the module may have handed its generator on while it was imported."""
    try:
        found: Any = importlib.import_module(module)
        for name in path:
            owner = found
            found = owner.get(name) if type(owner) is dict else getattr(owner, name, None)
    except (Exception, SystemExit):
        return given
    found = getattr(found, "func", found)
    found = getattr(found, "__self__", found)
    own, new = (getattr(each, "bit_generator", each) for each in (found, given))
    if type(own) is not type(new):
        put: Any = operator.setitem if type(owner) is dict else setattr
        put(owner, path[-1], given)
        return given
    own.__setstate__(new.__getstate__())
    return found


def find(module: str, name: str) -> object:
    """The module's own sentinel, or else a new one.

    The import may not seed the libraries' generators, or all calls would draw the same numbers.
    """
    kept = {} if module in sys.modules else {"random": "{}state", "numpy.random": "{}_state"}
    states = {
        library: getattr(sys.modules[library], accessor.format("get"))()
        for library, accessor in kept.items()
        if library in sys.modules
    }
    try:
        own = vars(importlib.import_module(module)).get(name)
    except (Exception, SystemExit):
        own = None
    for library, accessor in kept.items():
        if library in states:
            getattr(sys.modules[library], accessor.format("set"))(states[library])
        elif library in sys.modules:
            sys.modules[library].seed()
    return own if type(own) is object else object()


def look_up(module: str, name: str, *copy: object) -> object:
    """The module's own object, unless the peer's import made another one than the caller has."""
    own = getattr(importlib.import_module(module), name, *copy)
    return copy[0] if copy and not _alike(own, copy[0], set()) else own


def _alike(one: Any, other: Any, seen: set[int]) -> bool:
    """As far as their plain parts can tell."""
    if type(one) is not type(other):
        return False
    if type(one) in (*_IMMUTABLE[1:], bool):
        return bool(one == other or one != one)
    if id(one) in seen:
        return True
    seen.add(id(one))
    if isinstance(one, (set, frozenset)):
        return len(one) == len(other)
    parts = [_parts(each) for each in (one, other)]
    return len(parts[0]) == len(parts[1]) and all(map(_alike, *parts, itertools.repeat(seen)))


def _parts(value: Any) -> list[object]:
    if isinstance(value, dict):
        return [*value, *value.values()]
    if isinstance(value, (list, tuple, deque)):
        return list(value)
    has_fields = type(value).__dictoffset__ and not callable(value)
    return [vars(value)] if has_fields and not isinstance(value, type(sys)) else []


def _base_in_c(kind: type) -> Any:
    return next(each for each in kind.__mro__ if each.__flags__ & _IMMUTABLE_TYPE)


def _content_and_state(value: Any) -> tuple[Any, ...]:
    base, content = _base_in_c(type(value)), None
    if base in _CONTAINERS:
        content = list(base.items(value) if isinstance(value, dict) else base.__iter__(value))
    settings = {defaultdict: "default_factory", deque: "maxlen"}
    setting = vars(base)[settings[base]].__get__(value) if base in settings else None
    return base, setting, content, _own_state(value)


def reduce(value: Any, protocol: int, travels: Callable[[type], bool], *, is_own: bool) -> Any:
    """An object is its base's content and its fields, unless its class says how it is pickled.

    Pickle would run a subclass's methods on that content again, and most bases drop the fields.
    `is_own` says that its class is the program's.
    """
    kind = type(value)
    if kind in _VIEWS:
        return _VIEWS[kind], tuple(gc.get_referents(value))
    if kind is weakref.WeakSet:
        # What keeps its members alive in the script may not travel.
        return kind, (members := list(value),), {"_members": members}
    base = _base_in_c(kind)
    if kind is base:
        return NotImplemented
    reducer = _reducer_of(kind)
    if is_own and base in _CONTAINERS and reducer.__module__ in ("builtins", "collections"):
        return _make, (kind, base, (), None), _content_and_state(value), None, None, _fill
    reduced = _reduce_without_new(value, protocol, travels)
    if reduced is not NotImplemented or not is_own or not _drops_fields(reducer):
        return reduced
    if isinstance(reduced := value.__reduce_ex__(protocol), str):
        return NotImplemented
    maker, arguments, first, items, pairs = (*reduced, None, None, None)[:5]
    if maker is kind:
        maker, arguments = _make, (kind, kind, arguments, reducer)
    return maker, arguments, (first, _fields(value)), items, pairs, _set_state_and_fields


def reduce_with_state(value: object, base: type, state: object) -> Any:
    """It gets the fields that it has now, and then the state, and its constructor does not run."""
    kind, (plain, slots) = type(value), _fields(value)
    whole = state, (dict(plain), slots)
    return _make, (kind, base, (), None), whole, None, None, _set_state_and_fields


def _drops_fields(reducer: type) -> bool:
    """Whether its `__reduce__` knows nothing of a subclass."""
    is_in_c = reducer is not object and bool(reducer.__flags__ & _IMMUTABLE_TYPE)
    return is_in_c or reducer.__module__.partition(".")[0] in ("fractions", "pathlib", "random")


def _own_state(value: Any) -> Any:
    """What `__setstate__` gets if there is one, and otherwise the fields."""
    kind = type(value)
    if any("__getstate__" in vars(each) for each in kind.__mro__[:-1]):
        state = value.__getstate__()
        return state if hasattr(kind, "__setstate__") or type(state) is tuple else (state, {})
    plain, slots = _fields(value)
    return (plain or None) if hasattr(kind, "__setstate__") and not slots else (plain, slots)


def _fill(value: Any, state: Any) -> None:
    base, setting, content, own = state
    if base is OrderedDict:
        for key, each in content:
            base.__setitem__(value, key, each)
    elif content is not None:
        arguments = {defaultdict: (setting, content), deque: (content, setting)}
        base.__init__(value, *arguments.get(base, (content,)))
    if not hasattr(type(value), "__setstate__"):
        _set_fields(value, own)
    elif own is not None:
        value.__setstate__(own)


def _set_state_and_fields(value: Any, state: Any) -> None:
    _set_fields(value, state[1])
    if state[0] is not None and hasattr(type(value), "__setstate__"):
        value.__setstate__(state[0])


def _reduce_without_new(value: Any, protocol: int, travels: Callable[[type], bool]) -> Any:
    """An object's own `__new__` has run once, and what it did travels with the object.

    An imported one runs on the peer, whose module is new, unless it makes an immutable's content.
    """
    kind = type(value)
    base: Any = next(
        each
        for each in kind.__mro__
        if "__new__" in vars(each)
        and not (
            isinstance(each.__new__, FunctionType)
            and (travels(each) or (isinstance(value, _IMMUTABLE) and _reducer_of(each) is object))
        )
    )
    if base.__new__ is kind.__new__:
        return NotImplemented
    reduced = value.__reduce_ex__(protocol)
    if isinstance(reduced, str):
        return NotImplemented
    content = base.__getnewargs__(value) if hasattr(base, "__getnewargs__") else ()
    arguments: tuple[object, ...] = kind, base, content, None
    if reduced[0] in (copyreg.__newobj__, copyreg.__newobj_ex__):  # type: ignore[attr-defined]
        if hasattr(kind, "__setstate__"):
            return _make, arguments, *reduced[2:]
    elif reduced[0] is kind and not travels(_reducer_of(kind)):
        arguments = kind, base, reduced[1], _reducer_of(kind)
    elif base not in (object, *_IMMUTABLE):
        raise pickle.PicklingError(
            f"a global {kind.__name__} would be made again by its __new__; pass it as an argument"
        )
    items, pairs = (*reduced[3:5], None, None)[:2]
    return _make, arguments, _fields(value), items, pairs, _set_fields


def _reducer_of(kind: type) -> type:
    return next(each for each in kind.__mro__ if {"__reduce__", "__reduce_ex__"} & {*vars(each)})


def _fields(value: object) -> tuple[dict[str, Any], dict[str, Any]]:
    classes = (each for each in type(value).__mro__ if "__slots__" in vars(each))
    members = (item for each in classes for item in vars(each).items())
    names = (name for name, member in members if type(member) is MemberDescriptorType)
    slots = {name: getattr(value, name) for name in names if hasattr(value, name)}
    return vars(value) if type(value).__dictoffset__ else {}, slots


def _make(kind: type, base: Any, arguments: Any, filler: Any) -> Any:
    value = base.__new__(kind, *arguments)
    if filler and filler.__init__ is not object.__init__:
        filler.__init__(value, *arguments)
    return value


def _set_fields(value: object, fields: tuple[dict[str, Any], dict[str, Any]]) -> None:
    plain, slots = fields
    if plain is value:
        object.__setattr__(value, "__dict__", value)
    elif plain:
        vars(value).update(plain)
    for name, each in slots.items():
        object.__setattr__(value, name, each)
