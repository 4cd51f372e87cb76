"""Takes an executor's futures through the pool: one thread sends, and one collects results."""

import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import count, islice
from typing import TYPE_CHECKING, Any, TypeVar

from allot.client import Client
from allot.model import AllotError, Task, TaskRequest

if TYPE_CHECKING:
    from allot._caller import Caller

_T = TypeVar("_T")

_BATCH = 1_000
_POLL_S = 1.0
_PAUSE_S = 1.0
_MAX_RERUNS = 2
_TRANSIENT = ("unavailable", "lane_full", "internal")

_log = logging.getLogger("allot")


class TaskFuture(Future[_T]):
    """It stays pending until it is done, as only a pending future can be cancelled."""

    def __init__(self, client: Client) -> None:
        super().__init__()
        self.task_id: str | None = None
        self._client = client

    def running(self) -> bool:
        """Asks the pool."""
        if self.done() or self.task_id is None:
            return False
        return self._client.task(self.task_id).state == "running"


@dataclass
class _Entry:
    future: TaskFuture[Any]
    request: TaskRequest
    first_key: str
    may_be_stored: bool = False
    reruns: int = 0

    @property
    def key(self) -> str:
        return str(self.request.key)


class Tracker:
    """Each thread lives only while it has work. So a program waits for its calls before it exits,
    as with the standard executors, and an executor that is dropped leaves nothing behind.
    """

    def __init__(self, client: Client, lane: str, job: str, caller: "Caller") -> None:
        self._client = client
        self._lane = lane
        self._job = job
        self._caller = caller
        self._numbers = count()
        self._cursor: str | None = None
        self._lock = threading.Condition()
        self._closed = False
        self._threads: dict[Callable[[], None], threading.Thread] = {}
        # By their tasks' keys. An entry is open until its future is done.
        self._open: dict[str, _Entry] = {}
        self._unsent: dict[str, _Entry] = {}
        self._to_kill: dict[str, _Entry] = {}

    def add(self, name: str, call: tuple[Callable[..., _T], Any, Any]) -> TaskFuture[_T]:
        self._check_open()
        future: TaskFuture[_T] = TaskFuture(self._client)
        key = f"{self._job}:{next(self._numbers)}"
        try:
            entry = _Entry(future, self._caller.request(key, name, call), key)
        except (AllotError, OSError) as error:
            future.set_exception(error)
            return future
        future.add_done_callback(lambda _: self._on_done(entry))
        with self._lock:
            self._check_open()
            self._enqueue(entry)
        return future

    def close(self, *, wait: bool, cancel: bool) -> None:
        with self._lock:
            self._closed = True
            entries = list(self._open.values())
        for entry in entries if cancel else ():
            entry.future.cancel()
        with self._lock:
            # A future's callback runs on one of the threads, which cannot wait for itself.
            if wait and threading.current_thread() not in self._threads.values():
                self._lock.wait_for(lambda: not self._threads)

    def _check_open(self) -> None:
        if self._closed:
            raise RuntimeError("cannot schedule new futures after shutdown")

    def _enqueue(self, entry: _Entry) -> None:
        self._open[entry.key] = self._unsent[entry.key] = entry
        self._start_threads()

    def _on_done(self, entry: _Entry) -> None:
        cancelled = entry.future.cancelled()
        if cancelled:
            # Without this, `wait` and `as_completed` do not count it as done.
            entry.future.set_running_or_notify_cancel()
        with self._lock:
            del self._open[entry.key]
            if cancelled and entry.may_be_stored:
                self._to_kill[entry.key] = entry
                self._start_threads()
            elif cancelled:
                self._forget([entry])

    def _start_threads(self) -> None:
        for step in (self._send, self._collect):
            if step not in self._threads and self._has_work(step):
                name = f"allot-{self._job}"
                thread = threading.Thread(target=self._run, args=[step], name=name, daemon=False)
                thread.start()
                self._threads[step] = thread

    def _has_work(self, step: Callable[[], None]) -> bool:
        return bool(self._open if step == self._collect else self._unsent or self._to_kill)

    def _run(self, step: Callable[[], None]) -> None:
        while True:
            with self._lock:
                if not self._has_work(step):
                    del self._threads[step]
                    self._lock.notify_all()
                    return
            try:
                step()
            except Exception as error:
                self._recover(error)

    def _recover(self, error: Exception) -> None:
        """The pool keeps accepted tasks through an outage, so their futures wait for it to end."""
        if isinstance(error, AllotError) and error.code in _TRANSIENT:
            _log.warning("job %s waits for the pool: %s", self._job, error)
            time.sleep(_PAUSE_S)
            return
        with self._lock:
            entries = list(self._open.values())
            self._unsent.clear()
            self._to_kill.clear()
        for entry in entries:
            _settle(entry.future, None, error)

    def _send(self) -> None:
        with self._lock:
            whole_job = len(self._to_kill) > 1 and not self._open
            doomed = list(self._to_kill.values()) if whole_job else []
            # One whose id is not known yet is sent again, to learn it.
            single = next((each for each in self._to_kill.values() if each.future.task_id), None)
            batch = [] if whole_job or single else list(islice(self._unsent.values(), _BATCH))
            for entry in batch:
                entry.may_be_stored = True
        if whole_job:
            self._client.cancel_job(self._lane, self._job)
            self._forget(doomed)
        elif single:
            self._client.cancel(str(single.future.task_id))
            self._forget([single])
        else:
            self._submit(batch)

    def _submit(self, batch: list[_Entry]) -> None:
        requests = [entry.request for entry in batch]
        submissions = self._client.submit(requests)
        with self._lock:
            for entry, request, submission in zip(batch, requests, submissions, strict=True):
                if submission.stored:
                    self._unsent.pop(submission.key, None)
                    if entry.request is request:
                        entry.future.task_id = submission.id
        if errors := [each.error for each in submissions if each.error is not None]:
            raise errors[0]

    def _forget(self, entries: list[_Entry]) -> None:
        with self._lock:
            for entry in entries:
                self._to_kill.pop(entry.key, None)
                self._unsent.pop(entry.key, None)
        for entry in entries:
            self._caller.clean_up(entry.first_key, attempts=1)

    def _collect(self) -> None:
        try:
            page = self._client.results(self._lane, self._cursor, _POLL_S, job=self._job)
        except AllotError as error:
            if error.code != "cursor_expired":
                raise
            self._cursor = None
            return
        for task in page.tasks:
            if entry := self._open.get(str(task.key)):
                self._finish(entry, task)
        self._cursor = page.next

    def _finish(self, entry: _Entry, task: Task) -> None:
        entry.future.task_id = task.id
        if task.state == "cancelled":
            entry.future.cancel()
            return
        try:
            value, error = self._caller.outcome(entry.first_key, task)
        except AllotError as failure:
            if failure.code in _TRANSIENT:
                raise
            if failure.code == "output_lost" and self._rerun(entry):
                return
            value, error = None, failure
        self._caller.clean_up(entry.first_key, task.attempts)
        _settle(entry.future, value, error)

    def _rerun(self, entry: _Entry) -> bool:
        """A peer that dies just after a call takes a large outcome with it."""
        with self._lock:
            if entry.request.at_most_once or entry.reruns == _MAX_RERUNS:
                return False
            if self._open.pop(entry.key, None):
                entry.reruns += 1
                entry.request = replace(entry.request, key=f"{entry.first_key}.{entry.reruns}")
                entry.future.task_id, entry.may_be_stored = None, False
                self._enqueue(entry)
            return True


def _settle(future: TaskFuture[Any], value: Any, error: BaseException | None) -> None:
    # It may have been cancelled meanwhile.
    with suppress(InvalidStateError):
        if error is None:
            future.set_result(value)
        else:
            future.set_exception(error)
