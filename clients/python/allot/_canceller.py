"""Cancels the tasks of an executor's cancelled futures."""

import logging
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from allot._crew import Crew, first_of
from allot.client import Client
from allot.model import TRANSIENT, AllotError

_PAUSE_S = 1.0
# Futures are mostly cancelled in a loop.
_GATHER_S = 0.02
_SLOWEST_CANCELS_PER_S = 200
_THREADS_FOR_WAITING = 32
# The pool holds the cancel of a running task while that task ends.
_THREADS_FOR_RUNNING = 256

_log = logging.getLogger("allot")

# A task's id, and what to do with its number of attempts once it is cancelled.
_Doomed = tuple[str, Callable[[int], None]]


def wait_out(job: str, error: Exception) -> bool:
    """Pauses and returns True if the error may pass. The pool keeps its tasks through an outage."""
    if not (isinstance(error, AllotError) and error.code in (*TRANSIENT, "overtaken")):
        return False
    _log.warning("job %s waits for the pool: %s", job, error)
    time.sleep(_PAUSE_S)
    return True


class Canceller:
    """Waiting tasks go first, since each running one that ends makes room for them to start.

    `wants_none` says that no task of the job is wanted, now or later. All is under `lock`.
    """

    def __init__(
        self,
        client: Client,
        lane: str,
        job: str,
        lock: threading.Condition,
        wants_none: Callable[[], bool],
    ) -> None:
        self._client = client
        self._hasty = client._with_patience(_PAUSE_S)
        self._lane = lane
        self._job = job
        self._lock = lock
        self._wants_none = wants_none
        self._new: dict[str, _Doomed] = {}
        self._waiting: dict[str, _Doomed] = {}
        self._running: dict[str, _Doomed] = {}
        self._sorter = Crew(lock, lambda: bool(self._new), self._sort)
        self._of_waiting = self._crew(self._waiting, _THREADS_FOR_WAITING)
        self._of_running = self._crew(self._running, _THREADS_FOR_RUNNING)
        self.crews = [self._sorter, self._of_waiting, self._of_running]

    def add(self, task_id: str, then: Callable[[int], None]) -> None:
        self._new[task_id] = task_id, then
        self._sorter.wake()

    def _crew(self, queue: dict[str, _Doomed], threads: int) -> Crew[_Doomed]:
        return Crew(self._lock, lambda: first_of(queue), partial(self._cancel, queue), threads)

    def _sort(self, _: bool) -> None:
        time.sleep(_GATHER_S)
        with self._lock:
            doomed, self._new = self._new, {}
            whole_job = self._wants_none()
        running: set[str] = set()
        # Should either fail, each task still gets a cancel of its own.
        with suppress(Exception):
            if whole_job:
                self._hasty.cancel_job(self._lane, self._job)
                for _id, then in doomed.values():
                    then(1)
                return
            if len(doomed) > 1:
                for task in self._hasty.tasks(self._lane, job=self._job, state="running"):
                    running.add(task.id)
        with self._lock:
            for task_id in doomed:
                if task_id not in running:
                    self._waiting[task_id] = doomed[task_id]
                    self._of_waiting.wake()
            if late := running & doomed.keys():
                limit_s = _PAUSE_S + len(self._waiting) / _SLOWEST_CANCELS_PER_S
                self._lock.wait_for(lambda: not self._of_waiting.threads, limit_s)
            for task_id in late:
                self._running[task_id] = doomed[task_id]
                self._of_running.wake()

    def _cancel(self, queue: dict[str, _Doomed], doomed: _Doomed) -> None:
        task_id, then = doomed
        attempts = 1
        try:
            attempts = self._client._ask_to_cancel(task_id).attempts
        except Exception as error:
            if wait_out(self._job, error):
                with self._lock:
                    queue[task_id] = doomed
                return
            if getattr(error, "code", None) != "not_found":
                _log.warning("task %s could not be cancelled: %s", task_id, error)
        then(attempts)
