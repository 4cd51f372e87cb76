"""A `map` that chooses its own chunks. See journal/chunks-of-a-map.md.

Nothing tells how long calls take until they run. So all go out at once in a few large chunks, and
a chunk that runs out of time hands back the calls that it has not begun, to be split again.
"""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Any

from allot._call_pickle import PickledCall, RowPickler
from allot._caller import ChunkOutcome, Outcome, early_outcomes, unpicklable
from allot._changed_modules import SetUp
from allot._marks import Marked
from allot._tracker import TaskFuture, Tracker
from allot.client import Client
from allot.model import AllotError

_FIRST_CHUNKS = 32
_CHUNKS_OF_A_REST = 16
# Beyond its first call. Under half of what a task may have.
_CHUNK_BYTES = 100_000
_GATHER_S = 0.25
_GATHER_BYTES = _FIRST_CHUNKS * _CHUNK_BYTES
_WATCH_PERIOD_S = 0.5


@dataclass(eq=False)
class _Chunk:
    """Its first `count` calls are its own, and any others went on to the chunks in `rest`."""

    future: TaskFuture[ChunkOutcome]
    calls: list[PickledCall]
    count: int
    rest: list["_Chunk"] = field(default_factory=list)
    # The outcomes before a long call, which come while that runs.
    early: list[Outcome] = field(default_factory=list)
    judged: list[Outcome] = field(default_factory=list)
    has_news: threading.Event = field(default_factory=threading.Event)

    def __post_init__(self) -> None:
        has_news = self.has_news
        self.future.add_done_callback(lambda _: has_news.set())


class Map:
    def __init__(self, tracker: Tracker, client: Client, lane: str, name: str) -> None:
        self._tracker = tracker
        self._client = client
        self._lane = lane
        self._name = name
        self._lock = threading.RLock()
        self._unread: deque[_Chunk] = deque()
        self._unfinished: set[_Chunk] = set()
        # Those that may yet hand back calls while they run.
        self._watched: set[_Chunk] = set()
        self._has_watcher = False
        self._cancelled = False

    def start(
        self,
        fn: Callable[..., Any],
        rows: Iterable[tuple[Any, ...]],
        timeout: float | None,
        set_up: SetUp,
    ) -> Iterator[Any]:
        deadline = None if timeout is None else time.monotonic() + timeout
        pickler = RowPickler(fn, set_up)
        calls: list[PickledCall] = []
        size, send_at = 0, time.monotonic() + _GATHER_S

        def send() -> None:
            nonlocal calls, size, send_at
            gathered, calls = calls, []
            self._unread += self._send(gathered, -(-len(gathered) // _FIRST_CHUNKS))
            size, send_at = 0, time.monotonic() + _GATHER_S

        try:
            for row in rows:
                self._tracker.check_open()
                try:
                    call = pickler.dump(row)
                except Exception as error:
                    send()
                    future = self._tracker.failed(unpicklable(self._name, error))
                    self._unread.append(_Chunk(future, [], 1))
                    continue
                size += call.size_after(calls[-1] if calls else call)
                calls.append(call)
                if size > _GATHER_BYTES or time.monotonic() > send_at:
                    send()
        finally:
            send()
        return self._values(deadline)

    def _send(self, calls: list[PickledCall], most: int) -> list[_Chunk]:
        return [chunk for part in _split(calls, most) for chunk in self._send_chunk(part)]

    def _send_chunk(self, calls: list[PickledCall]) -> list[_Chunk]:
        try:
            future = self._tracker.add_chunk(self._name, calls)
        except (AllotError, OSError) as error:
            if len(calls) > 1:
                return self._send(calls, -(-len(calls) // _CHUNKS_OF_A_REST))
            return [_Chunk(self._tracker.failed(error), [], 1)]
        chunk = _Chunk(future, calls if len(calls) > 1 else [], len(calls))
        with self._lock:
            self._unfinished.add(chunk)
            if chunk.calls:
                self._watch(chunk)
        future.add_done_callback(lambda _: self._finish(chunk))
        return [chunk]

    def _finish(self, chunk: _Chunk) -> None:
        """The reader may come before the future's callback, so both call this."""
        with self._lock:
            if chunk not in self._unfinished:
                return
            self._unfinished.remove(chunk)
            self._watched.discard(chunk)
            is_whole = not chunk.calls
            try:
                if not (chunk.future.cancelled() or chunk.future.exception()):
                    outcome = chunk.future.result()
                    if not self._cancelled:
                        self._hand_on(chunk, len(outcome.each), outcome.fitting)
                        is_whole = True
                    chunk.judged = list(map(self._tracker.judge, outcome.each[: chunk.count]))
            finally:
                chunk.calls = []
                if chunk.future.holds_job:
                    self._tracker.end_chunk(is_whole=is_whole)

    def _hand_on(self, chunk: _Chunk, begun: int, fitting: int) -> None:
        """After its peer died, a chunk may stop at another call than it had said."""
        if rest := chunk.calls[begun : chunk.count]:
            chunk.rest[:0] = self._send(rest, max(fitting, -(-len(rest) // _CHUNKS_OF_A_REST)))
            chunk.count = begun

    def _watch(self, chunk: _Chunk) -> None:
        self._watched.add(chunk)
        if not self._has_watcher:
            # Without it, calls are still handed back when their chunk ends.
            with suppress(RuntimeError):
                threading.Thread(target=self._keep_watch, name="allot-map", daemon=True).start()
                self._has_watcher = True

    def _keep_watch(self) -> None:
        while True:
            time.sleep(_WATCH_PERIOD_S)
            with self._lock:
                if not self._watched:
                    self._has_watcher = False
                    return
                by_id = {chunk.future.task_id: chunk for chunk in self._watched}
            with suppress(AllotError):
                for task in self._client.tasks(self._lane, job=self._tracker.job, state="running"):
                    if by_id.get(task.id) in self._watched:
                        self._look_at(by_id[task.id], task.id)

    def _look_at(self, chunk: _Chunk, task_id: str) -> None:
        # With `stderr="/dev/stdout"`, the text may be what a call has printed.
        with suppress(Exception):
            text, said, _ = self._client._piece(task_id, None, "stdout", 0).data.partition(b";")
            # Loading may import, so it holds no lock.
            early = early_outcomes(task_id, text, chunk.calls) if said else []
            with self._lock:
                if said and chunk in self._watched and not self._cancelled:
                    self._watched.remove(chunk)
                    self._hand_on(chunk, begun := len(early) + 1, begun // 2)
                    chunk.early = list(takewhile(lambda each: type(each[0]) is not Marked, early))
                    chunk.has_news.set()

    def _values(self, deadline: float | None) -> Iterator[Any]:
        try:
            for value, error in self._outcomes(deadline):
                if error is not None:
                    raise error
                yield value
        finally:
            with self._lock:
                self._cancelled = True
                unfinished = list(self._unfinished)
            for chunk in unfinished:
                chunk.future.cancel()

    def _outcomes(self, deadline: float | None) -> Iterator[Outcome]:
        # A later attempt can stop sooner, and so hand on calls whose outcomes came early.
        given = start = 0
        while self._unread:
            chunk = self._unread.popleft()
            chunk.has_news.wait(deadline and deadline - time.monotonic())
            yield from (new := chunk.early[given - start :])
            given += len(new)
            chunk.future.result(deadline and deadline - time.monotonic())
            self._finish(chunk)
            if len(chunk.judged) < chunk.count:
                raise AllotError("task_failed", "the rest of a chunk could not be sent")
            self._unread.extendleft(reversed(chunk.rest))
            yield from (new := chunk.judged[given - start :])
            given += len(new)
            start += chunk.count


def _split(calls: list[PickledCall], most: int) -> Iterator[list[PickledCall]]:
    chunk: list[PickledCall] = []
    size = 0
    for call in calls:
        if chunk:
            size += call.size_after(chunk[-1])
            if len(chunk) == most or size > _CHUNK_BYTES or not call.may_follow(chunk[-1]):
                yield chunk
                chunk, size = [], 0
        chunk.append(call)
    if chunk:
        yield chunk
