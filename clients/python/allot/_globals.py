"""Gives a call its script's globals as a fork would, where `pickle` alone gives something else.

The functions that a pickle names travel in it, so they use only the standard library.
"""

import copy
import copyreg
import dis
import enum
import functools
import gc
import importlib
import itertools
import operator
import pickle
import sys
import weakref
import zlib
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable
from contextlib import ExitStack
from types import CodeType, FunctionType, MappingProxyType, MemberDescriptorType, SimpleNamespace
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
# A global with more parts is data, and to survey it would slow every import and call.
_MOST_PARTS = 5000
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


def set_generator(module: str, name: str, given: Any) -> Any:
    """In place, as the module may have handed its generator on while it was imported."""
    namespace = vars(importlib.import_module(module))
    found: Any = namespace.get(name)
    found = getattr(found, "func", found)
    found = getattr(found, "__self__", found)
    own, new = (getattr(each, "bit_generator", each) for each in (found, given))
    if own is None or type(own) is not type(new):
        namespace[name] = given
        return given
    own.__setstate__(new.__getstate__())
    return found


def import_all(modules: list[str]) -> None:
    """Most calls need none of them, so one that a peer cannot import fails nothing."""
    for module in modules:
        try:
            importlib.import_module(module)
        except (Exception, SystemExit) as error:
            # With no file store, modules do not travel.
            if not (isinstance(error, ModuleNotFoundError) and error.name == module):
                print(f"allot: the call goes without {module}: {error!r}", file=sys.stderr)


def once(key: object, function: Any, *args: object) -> None:
    """A chunk's calls share their modules, so each finds those as the one before left them."""
    done = vars(sys).setdefault("_allot_changes", {})
    if key not in done:
        # They are kept, so that no id is used again.
        done[key] = args
        function(*args)


def assign(module: str, name: str, value: object) -> None:
    setattr(*_owner_of(module, name), value)


def _owner_of(module: str, name: str) -> tuple[Any, str]:
    kind, _, last = name.rpartition(".")
    found = importlib.import_module(module)
    return getattr(found, kind) if kind else found, last


def import_with(earlier: list[str], settings: dict[Any, tuple[bytes, bool]], module: str) -> None:
    """The settings last only for this import, as the program may since have taken them back."""
    import_all(earlier)
    with ExitStack() as undo:
        for home, (data, in_place) in settings.items():
            try:
                owner, name = _owner_of(*home)
            except (Exception, SystemExit):
                # Then the other cannot import it either.
                continue
            value, own = pickle.loads(data), vars(owner).get(name)
            if in_place and type(own) is type(value) and can_refill(own):
                undo.callback(_refill, own, _content_and_state(copy.copy(own)))
                _refill(own, _content_and_state(value))
            else:
                undo.callback(setattr, owner, name, vars(owner).get(name, value))
                setattr(owner, name, value)
        import_all([module])


def length_of(value: Any) -> int:
    base = _base_in_c(type(value))
    return base.__len__(value) if base in (*_CONTAINERS, tuple, frozenset) else 0


def parts_of(value: Any) -> list[tuple[object, object]]:
    """Its entries and fields, each with its key or name if it has one."""
    base = _base_in_c(type(value))
    if issubclass(base, dict):
        entries = list(base.items(value))
    else:
        entries = [(None, each) for each in list(base.__iter__(value))] if length_of(value) else []
    plain, slots = fields_of(value)
    return [*entries, *plain.items(), *slots.items()]


def survey(root: object) -> tuple[list[Any], list[Any], int, bool]:
    """The objects in it that have parts, those parts, a digest, and whether that covers them all.

    Two imports of a module that give the same digest list their objects in the same order.
    """
    members: list[Any] = []
    parts: list[Any] = []
    seen: dict[int, int] = {}
    is_plain, room = True, _MOST_PARTS

    def describe(value: Any, *, is_ordered: bool = True) -> str:
        nonlocal is_plain, room
        kind = type(value)
        if kind in (type(None), bool, int, float, complex, str, bytes):
            return hex(value) if kind is int else ascii(value)
        if issubclass(kind, (type, FunctionType, type(len), enum.Enum)):
            return str(value if issubclass(kind, enum.Enum) else value.__qualname__)
        package = str(kind.__module__).partition(".")[0]
        if package in ("datetime", "decimal", "fractions", "pathlib"):
            return ascii(value)
        # A library's object, such as a logger, has a life of its own.
        file = str(getattr(sys.modules.get(kind.__module__), "__file__", ""))
        is_foreign = package in sys.stdlib_module_names or "-packages/" in file
        is_open = not is_foreign or package in ("builtins", "collections", "types", "argparse")
        if id(value) not in seen and is_open and is_ordered:
            has_parts = issubclass(kind, (tuple, frozenset)) or can_refill(value)
            if has_parts and not _is_array(value) and length_of(value) < room:
                seen[id(value)] = len(members)
                members.append(value)
                parts.append(parts_of(value))
                room -= 1 + len(parts[-1])
        is_plain &= id(value) in seen
        return f"{kind.__qualname__}#{seen.get(id(value))}"

    texts = [describe(root)]
    for member, its_parts in zip(members, parts, strict=True):
        is_ordered = not issubclass(type(member), (set, frozenset))
        each = [describe(one, is_ordered=is_ordered) for part in its_parts for one in part]
        texts += *(each if is_ordered else sorted(each)), ";"
    return members, parts, zlib.crc32(ascii(texts).encode()), is_plain


def find_member(module: str, name: str, digest: int, place: int, is_same: bool) -> list[Any]:
    """That object of the global, if the import has made the same here. Otherwise it is empty."""
    done = vars(sys).setdefault("_allot_changes", {})
    if (module, name) not in done:
        try:
            owner, last = _owner_of(module, name)
            done[module, name] = survey(vars(owner)[last])
        except (Exception, SystemExit):
            done[module, name] = [], [], None, False
    members, _, own_digest, _ = done[module, name]
    if own_digest != digest:
        return []
    if is_same:
        # It needs no filling.
        done[id(members[place])] = None
    return [members[place]]


def first_or(found: list[Any], function: Any, *args: object) -> Any:
    return found[0] if found else function(*args)


def find(module: str, name: str, blank: Any) -> Any:
    """The module's own object. The blank one takes its place if it has none of that kind."""
    try:
        owner, name = _owner_of(module, name)
    except (Exception, SystemExit):
        return blank
    own: Any = vars(owner).get(name)
    fits = type(own) is type(blank)
    if fits and hasattr(type(own), "setflags"):
        fits = (own.shape, own.dtype, own.flags.writeable) == (blank.shape, blank.dtype, True)
    if not fits:
        setattr(owner, name, blank)
    return own if fits else blank


def can_refill(value: Any) -> bool:
    """Whether another object of its class can be made its equal, in place."""
    kind = type(value)
    if _is_array(value):
        return bool(value.flags.writeable and value.flags.owndata)
    is_plain = _base_in_c(kind) in (*_CONTAINERS, object, SimpleNamespace)
    return is_plain and _reducer_of(kind).__module__ in ("builtins", "collections", "types")


def blank_like(value: Any) -> tuple[Any, ...]:
    """A function and its arguments."""
    kind = type(value)
    if _is_array(value):
        return kind, value.shape, value.dtype
    return _base_in_c(kind).__new__, kind


def refilling(value: Any) -> tuple[Any, ...]:
    """A function and its arguments, the first of which is the object that it fills."""
    if _is_array(value):
        return operator.setitem, value, ..., value.view()
    return _refill, value, _content_and_state(value)


def _is_array(value: object) -> bool:
    return type(value) is getattr(sys.modules.get("numpy"), "ndarray", None)


def _refill(value: Any, state: Any) -> None:
    if hasattr(state[0], "clear"):
        state[0].clear(value)
    _fill(value, state)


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
    return maker, arguments, (first, fields_of(value)), items, pairs, _set_state_and_fields


def reduce_with_state(value: object, base: type, state: object) -> Any:
    """It gets the fields that it has now, and then the state, and its constructor does not run."""
    kind, (plain, slots) = type(value), fields_of(value)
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
    plain, slots = fields_of(value)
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
    return _make, arguments, fields_of(value), items, pairs, _set_fields


def _reducer_of(kind: type) -> type:
    return next(each for each in kind.__mro__ if {"__reduce__", "__reduce_ex__"} & {*vars(each)})


def fields_of(value: object) -> tuple[dict[str, Any], dict[str, Any]]:
    classes = (each for each in type(value).__mro__ if "__slots__" in vars(each))
    members = (item for each in classes for item in vars(each).items())
    names = (name for name, member in members if type(member) is MemberDescriptorType)
    slots = {name: getattr(value, name) for name in names if hasattr(value, name)}
    return object.__getattribute__(value, "__dict__") if type(value).__dictoffset__ else {}, slots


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
