"""What a script assigns in modules, as by `config.RATE = 5` or `SETTINGS["rate"] = 5`.

A peer imports each module anew, and then makes those assignments. To send a module's whole object
would replace its members with copies, and bring half of a lazy set-up along.
"""

import ast
import dis
import functools
import logging
import sys
from collections import OrderedDict, defaultdict
from collections.abc import Iterator, Mapping
from types import CodeType, ModuleType
from typing import Any, NamedTuple

from allot import _globals
from allot._generators import Generators
from allot._imported import Home, namespace_of, nodes_of, own_homes
from allot._own_code import codes_in, is_own_module

_CHANGERS = (
    "add append appendleft clear difference_update discard extend fill insert pop remove reverse"
    " setdefault sort subtract update"
)
_MISSING = object()
_log = logging.getLogger("allot")

# Whether it is an attribute, and its name or key. None stands for what the text does not tell.
_Key = tuple[bool, Any] | None


class _Write(NamedTuple):
    line: int
    name: str
    keys: tuple[_Key, ...]


class Change(NamedTuple):
    line: int
    home: Home
    root: object
    # From that global to what is assigned, which is `value`.
    keys: tuple[_Key, ...]
    value: object
    # The id of what holds that value, and its key there.
    slot: tuple[int, _Key]
    # Whether the script has a name of its own for the global, of which a call gets a copy.
    is_on_copy: bool


class Changes:
    """Those of one call."""

    def __init__(self, reach: Generators) -> None:
        self._reach = reach
        self._script = vars(sys.modules["__main__"])
        self._homes = functools.cache(own_homes)
        self._left = list(self._changes_by(_writes_in(self._script.get("__file__")), self._script))
        self._sent: set[int] = set()
        self._slots: set[tuple[int, _Key]] = set()

    def __bool__(self) -> bool:
        return bool(self._left)

    def take_next(self) -> Change | None:
        """One that the call has led to so far. Its value may lead to more."""
        lines, slots = self._made_by_call()
        for change in self._left:
            # If a lazy set-up's flag came along, the call would skip the set-up.
            is_new = change.slot not in slots and change.slot not in self._slots
            is_known = change.value is not _MISSING
            if is_new and is_known and self._reach.has_passed(change.home, change.root):
                self._slots.add(change.slot)
                self._sent.add(id(change.value))
                return change
        for change in self._left:
            is_made = change.line in lines and not change.is_on_copy
            is_sent = change.slot in self._slots or id(change.root) in self._sent
            if not (is_made or is_sent) and self._reach.reads_in_module(change.root):
                _warn(self._script.get("__file__"), change.line, change.home)
        return None

    def _made_by_call(self) -> tuple[set[int], set[tuple[int, _Key]]]:
        """The script's lines that the call may run, and all that its code assigns to."""
        of_script: set[int] = set()
        slots: set[tuple[int, _Key]] = set()
        for function in self._reach.functions:
            code, namespace = function.__code__, function.__globals__
            lines, names, writes = _read(code, code.co_filename)
            slots.update((id(namespace), (True, name)) for name in names)
            slots.update(each.slot for each in self._changes_by(writes, namespace))
            if namespace is self._script:
                of_script |= lines
        return of_script, slots

    def _changes_by(self, writes: list[_Write], namespace: dict[str, Any]) -> Iterator[Change]:
        for line, name, keys in writes:
            root: Any = namespace.get(name)
            is_on_copy = not issubclass(type(root), (ModuleType, type))
            home, holder = None, namespace
            while keys and keys[0] and keys[0][0] and issubclass(type(root), ModuleType):
                home, holder = (root.__name__, keys[0][1]), namespace_of(root.__name__)
                root, keys = holder.get(home[1], _MISSING), keys[1:]
            home = home or (None if root is None else self._homes().get(id(root)))
            # These two describe the process, and a call has its own.
            if not home or home[0] in ("sys", "os") or root is _MISSING:
                continue
            value, slot = root, (id(holder), (True, home[1]))
            for key in keys:
                value, slot = _part_of(value, key), (id(value), key)  # type: ignore[assignment]
            yield Change(line, home, root, keys, value, slot, is_on_copy)


def _part_of(value: Any, key: _Key) -> object:
    """It runs none of the program's code, so it passes over properties and the like."""
    kind = type(value)
    parts: Mapping[Any, object] = {}
    if key is None:
        return _MISSING
    if key[0] and issubclass(kind, type):
        parts = vars(value)
    elif key[0] and kind.__dictoffset__:
        parts = _globals.fields_of(value)[0]
    elif not key[0] and kind in (dict, OrderedDict, defaultdict):
        parts = value
    elif not key[0] and kind is list and type(key[1]) is int and key[1] < len(value):
        return value[key[1]]
    return parts.get(key[1], _MISSING)


@functools.cache
def _warn(file: str, line: int, home: Home) -> None:
    if is_own_module(home[0]):
        _log.warning(
            "%s:%d: in a call, the module will lack this change to %s.%s; make it inside the call,"
            " and by that full name",
            *(file, line, *home),
        )


@functools.lru_cache(maxsize=4096)
def _read(code: CodeType, file: str) -> tuple[set[int], set[str], list[_Write]]:
    """Its lines, the globals that it binds, and its other writes."""
    codes = list(codes_in(code))
    lines = {line for each in codes for *_, line in each.co_lines() if line}
    steps = (step for each in codes for step in dis.get_instructions(each))
    names = {step.argval for step in steps if step.opname == "STORE_GLOBAL"}
    return lines, names, [each for each in _writes_in(file) if each.line in lines]


@functools.lru_cache(maxsize=256)
def _writes_in(file: str | None) -> list[_Write]:
    """What it assigns to, deletes, or changes by a container's method. Outer objects come first."""
    writes = []
    for node in nodes_of(file):
        if isinstance(node, (ast.Attribute, ast.Subscript)) and not isinstance(node.ctx, ast.Load):
            writes.append(_Write(node.lineno, *_path_of(node)))
        elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
            method = node.value.func
            if isinstance(method, ast.Attribute) and method.attr in _CHANGERS.split():
                name, keys = _path_of(method.value)
                writes.append(_Write(node.lineno, name, (*keys, None)))
    return sorted(writes, key=lambda each: (len(each.keys), each.line))


def _path_of(node: ast.expr) -> tuple[str, tuple[_Key, ...]]:
    if not isinstance(node, (ast.Attribute, ast.Subscript)):
        return node.id if isinstance(node, ast.Name) else "", ()
    name, keys = _path_of(node.value)
    if isinstance(node, ast.Attribute):
        return name, (*keys, (True, node.attr))
    return name, (
        *keys,
        (False, node.slice.value) if isinstance(node.slice, ast.Constant) else None,
    )
