"""Submitting: keys, requests of bounded size, and resending until each status is final."""

import json
import re
import secrets
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from dataclasses import replace
from typing import NamedTuple

from allot._peer import Request
from allot._transport import Attempts, Transport
from allot.model import AllotError, Status, Submission, TaskRequest

_KEY_BYTES = 16
_MAX_TASKS = 10_000
# Far below a peer's limit on a request, so that one batch never holds a peer up for long.
_MAX_BYTES = 1 << 20


def submit(transport: Transport, tasks: Iterable[TaskRequest]) -> list[Submission]:
    outcomes: list[Submission] = []
    pool_serves = True
    for bodies in _split(_with_job_sizes(tasks)):
        batch = _Batch(len(outcomes), bodies)
        pool_serves = pool_serves and batch.send(transport)
        outcomes += batch.outcomes
    return outcomes


def conflicts(transport: Transport, tasks: Iterable[TaskRequest]) -> list[int]:
    places: list[int] = []
    first_index = 0
    for bodies in _split(tasks):
        request = {"tasks": [body.given.to_json() for body in bodies]}
        reply = transport.call("POST", "/v1/conflicts", request, harmless_if_late=True)
        places += (first_index + place for place in reply["conflicts"])
        first_index += len(bodies)
    return places


def _with_job_sizes(tasks: Iterable[TaskRequest]) -> Iterable[TaskRequest]:
    """A job may take several requests, and nothing is to start after it before the last.

    A generator is not counted, as its tasks might not fit in memory together.
    """
    counted = tasks if isinstance(tasks, Collection) else ()
    members = {(t.lane, t.job, t.key or place) for place, t in enumerate(counted) if t.job}
    sizes = Counter((lane, job) for lane, job, _ in members)
    for task in tasks:
        size = sizes[task.lane, task.job or ""]
        yield replace(task, job_size=size) if size > 1 and task.job_size is None else task


class _Body(NamedTuple):
    """A task as it is sent, with a random key if it was given none."""

    given: TaskRequest
    key: str
    json: str

    @staticmethod
    def of(task: TaskRequest) -> "_Body":
        key = secrets.token_hex(_KEY_BYTES) if task.key is None else task.key
        return _Body(task, key, json.dumps(task.to_json() | {"key": key}))


def _split(tasks: Iterable[TaskRequest]) -> Iterator[list[_Body]]:
    bodies: list[_Body] = []
    batch_bytes = 0
    for task in tasks:
        body = _Body.of(task)
        task_bytes = len(body.json)
        if bodies and (len(bodies) == _MAX_TASKS or batch_bytes + task_bytes > _MAX_BYTES):
            yield bodies
            bodies, batch_bytes = [], 0
        bodies.append(body)
        batch_bytes += task_bytes
    if bodies:
        yield bodies


class _Batch:
    def __init__(self, first_index: int, bodies: list[_Body]) -> None:
        self._first_index = first_index
        self._bodies = bodies
        unsent = AllotError("unavailable", "not sent")
        self.outcomes = [Submission(body.key, "refused", error=unsent) for body in bodies]

    def send(self, transport: Transport) -> bool:
        """Returns whether every task got a final status."""
        unsettled = list(range(len(self._bodies)))
        attempts = Attempts(transport)
        for _ in attempts:
            tasks = ",".join(self._bodies[index].json for index in unsettled)
            payload = f'{{"tasks":[{tasks}]}}'.encode()
            request = Request("POST", "/v1/tasks", payload, harmless_if_late=True)
            if len(self._bodies) == 1:
                reply = attempts.submit(request, self._bodies[0].given.lane, self._bodies[0].key)
            else:
                reply = attempts.send(request)
            if len(reply.body.get("tasks", [])) == len(unsettled):
                for index, body in zip(unsettled, reply.body["tasks"], strict=True):
                    self._record(index, Submission.from_json(body))
            elif not reply.transient:
                raise self._renumber(attempts.failure, unsettled)
            else:
                # Only a status for each task says that a request which arrived stored nothing.
                status: Status = "unknown" if reply.was_sent else "refused"
                for index in unsettled:
                    key = self._bodies[index].key
                    self._record(index, Submission(key, status, error=attempts.failure))
            unsettled = [i for i in unsettled if self.outcomes[i].status in ("refused", "unknown")]
            if not unsettled:
                return True
            for index in unsettled:
                self._redraw_key_if_refused(index)
        return False

    def _redraw_key_if_refused(self, index: int) -> None:
        """A key picks one of the lane's shards, and that one may be out of reach for long.

        A key that this client made up, and that nothing can have stored, is therefore replaced.
        """
        given = self._bodies[index].given
        if given.key is None and self.outcomes[index].status == "refused":
            self._bodies[index] = _Body.of(given)

    def _record(self, index: int, latest: Submission) -> None:
        # A refusal speaks for one request only: an earlier one may have stored the task.
        if self.outcomes[index].status == "unknown" and latest.status == "refused":
            latest = Submission(latest.key, "unknown", error=latest.error)
        self.outcomes[index] = latest

    def _renumber(self, error: AllotError, sent: list[int]) -> AllotError:
        """A peer counts tasks from the start of its request, and the caller from its list's."""
        message = re.sub(
            r"^tasks\[(\d+)]",
            lambda match: f"tasks[{self._first_index + sent[int(match[1])]}]",
            error.message,
        )
        return AllotError(error.code, message)
