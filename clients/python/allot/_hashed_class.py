"""How a script's class travels if its objects have a hash of their own.

cloudpickle loads all of a class's attributes, with the globals of its methods, before it sets any.
A set or dict among them would file the class's objects under a hash that they then lose. So the
attributes are set as they arrive, the hash first, and each hash that is taken meanwhile is checked.
These functions travel with the call.
"""

import enum
import pickle
import types
from typing import Any

_FIRST = ("__hash__", "__eq__", "__setstate__", "__dataclass_fields__")


class _Step:
    """A call that is made at its place in the pickle."""

    def __init__(self, function: Any, *args: object) -> None:
        self._reduced = function, args

    def __reduce__(self) -> Any:
        return self._reduced


def reduce(kind: type, reduced: Any) -> Any:
    method: object = kind.__hash__
    is_own = "__hash__" in vars(kind) or isinstance(method, types.FunctionType)
    if not is_own or method in (None, enum.Enum.__hash__):
        return reduced
    attributes, _ = reduced[2][1] if issubclass(kind, enum.Enum) else reduced[2]
    watch = _Step(_watch, kind)
    # `_abc_impl` stands for a registry, which only cloudpickle can put back.
    names = dict.fromkeys(name for name in (*_FIRST, *vars(kind)) if name != "_abc_impl")
    steps = [_Step(_set, watch, name, attributes[name]) for name in names if name in attributes]
    return *reduced[:2], (watch, steps, reduced[5], reduced[2]), None, None, _finish


def _watch(kind: Any) -> Any:
    watch = types.SimpleNamespace(kind=kind, hash=kind.__hash__, taken=[])

    def take(key: object) -> Any:
        try:
            value = watch.hash.__get__(key, type(key))()
        except Exception as error:
            raise _refusal(kind) from error
        watch.taken.append((key, value))
        return value

    kind.__hash__ = take
    return watch


def _set(watch: Any, name: str, value: object) -> None:
    if name == "__hash__":
        watch.hash = value
    else:
        setattr(watch.kind, name, value)


def _finish(kind: Any, state: Any) -> None:
    watch, _, fill, attributes = state
    del kind.__hash__
    fill(kind, attributes)
    if any(key.__hash__() != value for key, value in watch.taken):
        raise _refusal(kind)


def _refusal(kind: type) -> Exception:
    return pickle.UnpicklingError(
        f"a set or dict needs the hash of a {kind.__name__} before that class has arrived;"
        f" import {kind.__name__} from a module"
    )
