"""Submitting: keys, requests of bounded size, and resending until each status is final."""

import json
import re
import secrets
from collections.abc import Collection, Iterable, Iterator
from itertools import chain
from typing import NamedTuple

from allot import _unsent
from allot._earlier import EarlierTasks
from allot._job_sizes import with_job_sizes
from allot._last_tasks import LastTasks
from allot._peer import Request
from allot._shortfalls import Shortfalls
from allot._transport import Attempts, Transport
from allot.model import AllotError, Status, Submission, TaskRequest

_KEY_BYTES = 16
_MAX_TASKS = 10_000
# Far below a peer's limit on a request, so that one batch never holds a peer up for long.
_MAX_BYTES = 1 << 20


def submit(
    transport: Transport,
    tasks: Iterable[TaskRequest],
    earlier: EarlierTasks,
    shortfalls: Shortfalls,
) -> list[Submission]:
    outcomes: dict[int, Submission] = {}
    parts: set[tuple[str, str | None]] = set()
    spoilt: set[str] = set()
    failed: list[tuple[TaskRequest, Submission]] = []
    lasts = LastTasks()
    for bodies in _requests(tasks, earlier, shortfalls, lasts):
        batch = _Batch(sorted(bodies, key=lambda body: body.place), earlier.outage)
        outcomes.update(zip(batch.places, batch.outcomes, strict=True))
        later = lasts.after((body.given for body in bodies), outcomes)
        batch.refuse_followers_of(spoilt)
        awaited = {job for body in bodies for job in body.given.after or ()}
        if earlier.outage is None and not _unsent.wait_for(awaited, transport.patience_s):
            earlier.outage = AllotError("unavailable", "not sent")
        if earlier.outage is None and not batch.send(transport, later):
            earlier.outage = AllotError("unavailable", "not sent")
        outcomes.update(zip(batch.places, batch.outcomes, strict=True))
        spoilt |= batch.spoilt_jobs()
        parts.update((body.given.lane, body.given.job) for body in bodies)
        failed += ((b.given, outcomes[b.place]) for b in bodies if not outcomes[b.place].stored)
    shortfalls.note(parts, failed)
    return [outcomes[place] for place in range(len(outcomes))]


def _requests(
    tasks: Iterable[TaskRequest], earlier: EarlierTasks, shortfalls: Shortfalls, lasts: LastTasks
) -> Iterable[list["_Body"]]:
    """Only a call of several requests pays for listing its jobs' earlier tasks."""

    def split(placed: Iterable[tuple[int, TaskRequest]]) -> Iterator[list[_Body]]:
        return _split((place, shortfalls.restore(task)) for place, task in placed)

    if isinstance(tasks, Collection):
        first = next(split(with_job_sizes(tasks)), [])
        count = len(tasks)
    else:
        rest, seen = iter(tasks), list[TaskRequest]()
        first = next(split(with_job_sizes(_recorded(rest, seen))), [])
        count, tasks = len(seen), chain(seen, rest)
    if len(first) < count:
        return split(with_job_sizes(tasks, earlier.keys, lasts))
    return [first] if first else []


def _recorded(tasks: Iterator[TaskRequest], seen: list[TaskRequest]) -> Iterator[TaskRequest]:
    for task in tasks:
        seen.append(task)
        yield task


def conflicts(transport: Transport, tasks: Iterable[TaskRequest]) -> list[int]:
    places: list[int] = []
    for bodies in _split(enumerate(tasks)):
        request = {"tasks": [body.given.to_json() for body in bodies]}
        reply = transport.call("POST", "/v1/conflicts", request, harmless_if_late=True)
        places += (bodies[index].place for index in reply["conflicts"])
    return places


class _Body(NamedTuple):
    """A task as it is sent, with a random key if it was given none."""

    place: int
    given: TaskRequest
    key: str
    json: str

    @staticmethod
    def of(place: int, task: TaskRequest) -> "_Body":
        key = secrets.token_hex(_KEY_BYTES) if task.key is None else task.key
        return _Body(place, task, key, json.dumps(task.to_json() | {"key": key}))


def _split(tasks: Iterable[tuple[int, TaskRequest]]) -> Iterator[list[_Body]]:
    bodies: list[_Body] = []
    batch_bytes = 0
    for place, task in tasks:
        body = _Body.of(place, task)
        task_bytes = len(body.json)
        if bodies and (len(bodies) == _MAX_TASKS or batch_bytes + task_bytes > _MAX_BYTES):
            yield bodies
            bodies, batch_bytes = [], 0
        bodies.append(body)
        batch_bytes += task_bytes
    if bodies:
        yield bodies


def _is_final(outcome: Submission) -> bool:
    """A task that follows a conflict must not be resent alone, as it would then be accepted."""
    return (
        outcome.stored
        or outcome.status == "conflict"
        or (
            outcome.status == "refused"
            and outcome.error is not None
            and outcome.error.code == "conflict"
        )
    )


class _Batch:
    def __init__(self, bodies: list[_Body], outage: AllotError | None) -> None:
        self.places = [body.place for body in bodies]
        self._bodies = bodies
        unsent = outage or AllotError("unavailable", "not sent")
        self.outcomes = [Submission(body.key, "refused", error=unsent) for body in bodies]

    def spoilt_jobs(self) -> set[str]:
        """Those with a task that is in conflict, or follows one."""
        return {
            body.given.job
            for body, outcome in zip(self._bodies, self.outcomes, strict=True)
            if body.given.job and _is_final(outcome) and not outcome.stored
        }

    def refuse_followers_of(self, jobs: set[str]) -> None:
        """The pool does this within one request, and knows nothing of a call's earlier ones."""
        seen: set[str] = set()
        while jobs:
            for index, body in enumerate(self._bodies):
                if not jobs.isdisjoint(body.given.after or ()):
                    cause = "it waits for a job of which an earlier task was in conflict"
                    error = AllotError("conflict", cause)
                    self.outcomes[index] = Submission(body.key, "refused", error=error)
            seen |= jobs
            jobs = self.spoilt_jobs() - seen

    def send(self, transport: Transport, later: list[str]) -> bool:
        """Returns whether every task got a final status."""
        unsettled = [i for i, outcome in enumerate(self.outcomes) if not _is_final(outcome)]
        if not unsettled:
            return True
        shown = f',"later":[{",".join(later)}]' if later else ""
        attempts = Attempts(transport)
        for _ in attempts:
            tasks = ",".join(self._bodies[index].json for index in unsettled)
            payload = f'{{"tasks":[{tasks}]{shown}}}'.encode()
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
            unsettled = [i for i in unsettled if not _is_final(self.outcomes[i])]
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
            self._bodies[index] = _Body.of(self.places[index], given)

    def _record(self, index: int, latest: Submission) -> None:
        # A refusal speaks for one request only: an earlier one may have stored the task.
        # A conflict that it follows would have stopped that one too.
        was_unknown = self.outcomes[index].status == "unknown"
        if was_unknown and latest.status == "refused" and not _is_final(latest):
            latest = Submission(latest.key, "unknown", error=latest.error)
        self.outcomes[index] = latest

    def _renumber(self, error: AllotError, sent: list[int]) -> AllotError:
        """A peer counts tasks from the start of its request, and the caller from its list's."""
        message = re.sub(
            r"^tasks\[(\d+)]",
            lambda match: f"tasks[{self.places[sent[int(match[1])]]}]",
            error.message,
        )
        return AllotError(error.code, message)
