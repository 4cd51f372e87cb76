"""Which of the program's globals an executor's initializer may change on a peer."""

import dis
import functools
from collections.abc import Callable
from types import CodeType, ModuleType
from typing import Any

from allot._generators import Probe
from allot._imported import namespace_of
from allot._own_code import codes_in
from allot._pickler import ATOMS

# An executor's initializer, and its arguments.
SetUp = tuple[Callable[..., object], tuple[Any, ...]]
_WRITES_BY_TEXT = {"setattr", "vars", "__dict__", "globals", "exec", "reload", "patch"}
_IMPORTS_BY_TEXT = {"import_module", "__import__"}


class Initializer:
    """Nothing can tell here what it will do there, only what its code leads to."""

    def __init__(self, set_up: SetUp | None) -> None:
        given = [set_up[0], *set_up[1]] if set_up else []
        self._reach = reach = Probe()
        for each in given:
            reach.follow(each)
        reach.widen()
        names = reach.names() | {getattr(each, "__name__", "") for each in given[:1]}
        self.imports = reach.imported_inside | {each for each in given if type(each) is str}
        self.imports_by_text = bool(names & _IMPORTS_BY_TEXT)
        self._open = {each.__name__ for each in given if issubclass(type(each), ModuleType)}
        if names & _WRITES_BY_TEXT:
            self._open |= reach.modules | reach.read_by_text | {each for each, _ in reach.named}
        self._stored = {name for each in reach.functions for name in _stored_by(each.__code__)}

    def may_change(self, module: str, name: str) -> bool:
        if module in self._open or (name in self._stored and (module, name) in self._reach.named):
            return True
        value = namespace_of(module).get(name)
        is_fixed = value is None or type(value) in ATOMS
        return not is_fixed and self._reach.has_seen(value)


@functools.lru_cache(maxsize=4096)
def _stored_by(code: CodeType) -> set[str]:
    steps = (step for each in codes_in(code) for step in dis.get_instructions(each))
    return {
        step.argval
        for step in steps
        if step.opname.endswith(("_GLOBAL", "_ATTR")) and not step.opname.startswith("LOAD")
    }
