"""The record of a run: one JSON object a line. Every verdict is computed from it alone."""

import json
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any, get_args

from blackbox.timing import now

Json = Any

FORMAT = 5
NO_REPLY = 0
NOT_CONNECTED = -1
# The actors that read the pool's books before a run's first task, and after its last.
BASELINE = "first-audit"
AUDITOR = "final-audit"


@dataclass(frozen=True)
class Call:
    """One HTTP request and its reply. `status` may be NO_REPLY or NOT_CONNECTED."""

    actor: str
    url: str
    method: str
    path: str
    query: dict[str, str]
    body: Json
    sent: float
    answered: float
    status: int
    reply: Json
    retry_after: str | None = None


@dataclass(frozen=True)
class Mark:
    """Something that the scenario did, saw or demands: a fault, an exit, a window."""

    kind: str
    at: float
    data: dict[str, Json]


@dataclass(frozen=True)
class Effect:
    """A line that a real command wrote: its `start`, its `end`, or a `beat` in between.

    It writes `fail` in place of `end` if it lacks a file. A metered one writes each `tick`, with
    the CPU time and the memory that it has used, and the time that it has waited for a CPU.
    """

    phase: str
    id: str
    key: str
    attempt: int
    host: str
    at: float
    cpu_s: float = 0
    memory_mb: float = 0
    starved_s: float = 0


@dataclass(frozen=True)
class LoggedStart:
    """A start in a peer's `--record-runs` file, which is the only trace of a synthetic task's."""

    id: str
    attempt: int
    peer: str


@dataclass(frozen=True)
class Pause:
    """A suspension in a peer's `--record-runs` file. `until` is None if the file ends in it."""

    id: str
    attempt: int
    peer: str
    since: float
    until: float | None


@dataclass(frozen=True)
class Speed:
    """A change of a run's speed in a peer's `--record-runs` file. A run begins at 1."""

    id: str
    attempt: int
    peer: str
    since: float
    speed: float


Event = Call | Mark | Effect | LoggedStart | Pause | Speed
_TYPES: dict[str, type[Event]] = {kind.__name__: kind for kind in get_args(Event)}


class Recorder:
    """Appends events from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()
        self._file.write(json.dumps({"format": FORMAT}) + "\n")

    def add(self, event: Event) -> None:
        line = json.dumps({"type": type(event).__name__, **vars(event)})
        with self._lock:
            self._file.write(line + "\n")

    def mark(self, kind: str, **data: Json) -> None:
        self.add(Mark(kind, now(), data))

    def expect(self, promise: str, held: bool, what: str) -> bool:
        """Records a demand that only the scenario can judge, such as the text of a log."""
        self.mark("expectation", promise=promise, held=held, what=what)
        return held

    def close(self) -> None:
        self._file.close()


def read(path: Path) -> list[Event]:
    with path.open(encoding="utf-8") as lines:
        if json.loads(lines.readline() or "null") != {"format": FORMAT}:
            raise ValueError(f"{path} is not a record of format {FORMAT}")
        return [_TYPES[fields.pop("type")](**fields) for fields in map(json.loads, lines)]
