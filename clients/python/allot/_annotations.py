"""Pickles annotations that Python evaluates only when asked, and `type` statements.

This is no part of `_program`, whose every byte is one less for a call.
"""

import importlib
import sys
import types
import typing
from typing import Any

from allot._pickler import Pickler, Step


class AnnotationsPickler(Pickler):
    def reducer_override(self, value: Any) -> Any:
        if type(value).__module__ == "annotationlib" and hasattr(value, "__forward_arg__"):
            # It holds the cells and the namespace in which it would be evaluated.
            return type(value), (getattr(value, "__resolved_str__", value.__forward_arg__),)
        if type(value) is getattr(typing, "TypeAliasType", None) and not _is_importable(value):
            return _reduce_alias(value)
        try:
            return super().reducer_override(value)
        except NameError:
            if not isinstance(value, types.FunctionType):
                raise
            return super().reducer_override(_with_annotations_as_text(value))

    def _reduce_class(self, kind: type, reduced: Any, members: Any = ()) -> Any:
        """cloudpickle leaves a class's out."""
        if vars(kind).get("__annotate_func__"):
            self.hooks.append(Step(type.__setattr__, kind, "__annotations__", _read(kind)))
        return super()._reduce_class(kind, reduced, members)


def _is_importable(alias: Any) -> bool:
    module = None if alias.__module__ == "__main__" else sys.modules.get(alias.__module__)
    return getattr(module, alias.__name__, None) is alias


def _read(value: Any) -> Any:
    """As text, if they name what the program lacks."""
    try:
        return value.__annotations__
    except NameError:
        library = importlib.import_module("annotationlib")
        return library.get_annotations(value, format=library.Format.STRING)


def _with_annotations_as_text(given: types.FunctionType) -> types.FunctionType:
    copy = types.FunctionType(
        given.__code__, given.__globals__, given.__name__, given.__defaults__, given.__closure__
    )
    for name in "__kwdefaults__", "__qualname__", "__module__", "__doc__", "__dict__":
        setattr(copy, name, getattr(given, name))
    copy.__annotations__ = _read(given)
    return copy


def _reduce_alias(alias: Any) -> Any:
    """Its value may name it, so that comes later, in a box."""
    stars = {"TypeVarTuple": "*", "ParamSpec": "**"}
    names = [stars.get(type(each).__name__, "") + each.__name__ for each in alias.__type_params__]
    head = alias.__name__ + (f"[{','.join(names)}]" if names else "")
    box: list[Any] = []
    try:
        meant = alias.__value__
    except NameError:
        meant = Any
    made = alias.__module__, alias.__name__, head, box
    return _new_alias, made, (box, meant), None, None, _fill


def _new_alias(module: str, name: str, head: str, box: list[Any]) -> Any:
    namespace = {"__name__": module, "_box": box}
    # A function that names `exec` would travel with all of its module.
    types.FunctionType(compile(f"type {head} = _box[0]", "<allot>", "exec"), namespace)()
    return namespace[name]


def _fill(_alias: object, state: tuple[list[Any], Any]) -> None:
    state[0].append(state[1])
