"""Judges what a call has done on its peer by what only the caller knows."""

import glob
import os
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

from allot.model import AllotError

# Each keeps a generator alive, so that no other gets its id.
_MOST_DRAWS = 10_000


class Marked(NamedTuple):
    """A call's value. A mark is a pattern of files that it missed, or one of `_checks.draws`."""

    value: Any
    marks: list[Any]
    where: str
    folder: str
    generators: Mapping[int, object]


class Judge:
    """That of one executor."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._draws: dict[object, object] = {}

    def accept(self, value: Any) -> Any:
        """Call it once for each call, though its task may run and be read several times."""
        if type(value) is not Marked:
            return value
        for mark in value.marks:
            if lack := (self._missed if type(mark) is str else self._repeated)(mark, value):
                raise AllotError("cannot_travel", f"{value.where}: the call {lack}")
        return value.value

    @staticmethod
    def _missed(pattern: str, call: Marked) -> str | None:
        path = next(glob.iglob(pattern, root_dir=call.folder), None)  # noqa: PTH207
        return path and (
            f"looked for {os.path.relpath(Path(call.folder, path), call.folder)} in its working"
            f" folder, which is an empty one and not {call.folder}; give TaskRequest a cwd, or send"
        )

    def _repeated(self, mark: tuple[Any, int], call: Marked) -> str | None:
        name = mark[0]
        with self._lock:
            if mark not in self._draws:
                self._draws[mark] = call.generators.get(name)
                if len(self._draws) > _MOST_DRAWS:
                    del self._draws[next(iter(self._draws))]
                return None
        home = f"{name[0]}.{name[1]}" if type(name) is tuple else "a closure or a global"
        return (
            f"drew the same numbers as another, from its copy of a generator in {home};"
            " pass each call a seed or a generator of its own as an argument"
        )
