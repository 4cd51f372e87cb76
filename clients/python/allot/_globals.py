"""Gives a call its script's globals as a fork would, where `pickle` alone gives something else.

The functions that a pickle names travel in it, so they use only the standard library.
"""

import copyreg
import dis
import functools
import itertools
import pickle
from collections.abc import Callable
from types import CodeType, FunctionType, MemberDescriptorType
from typing import Any

_IMMUTABLE = (tuple, str, bytes, int, float, complex)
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
        first == "modules" and second in ("__name__", "__main__")
        for first, second in itertools.pairwise(w.argval for w in words if w.argval != "get")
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


def reduce_without_new(value: Any, protocol: int, travels: Callable[[type], bool]) -> Any:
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
    return getattr(value, "__dict__", {}), slots


def _make(kind: type, base: Any, arguments: Any, filler: Any) -> Any:
    value = base.__new__(kind, *arguments)
    if filler and filler.__init__ is not object.__init__:
        filler.__init__(value, *arguments)
    return value


def _set_fields(value: object, fields: tuple[dict[str, Any], dict[str, Any]]) -> None:
    plain, slots = fields
    if plain:
        vars(value).update(plain)
    for name, each in slots.items():
        object.__setattr__(value, name, each)
