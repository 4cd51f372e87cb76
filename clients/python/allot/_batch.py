"""Submitting: keys, requests of bounded size, and resending until each status is final."""

import copy
import json
import logging
import re
import secrets
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import chain
from typing import Any, NamedTuple

from allot import _unsent
from allot._order import followers_behind
from allot._owed_keys import OwedKeys, again
from allot._parts import MADE_UP, MADE_UP_KEY, Part, Parts, Unclosed
from allot._peer import Request
from allot._transport import Attempts, Transport
from allot.model import TRANSIENT, AllotError, Job, Json, Status, Submission, TaskRequest

_KEY_BYTES = 16
_MAX_TASKS = 10_000
# Far below a peer's limit on a request, so that one batch never holds a peer up for long.
_MAX_BYTES = 1 << 20
# Beyond this, it is cheaper to list all of a lane's jobs.
_MAX_LOOKUPS = 100
_NOT_SENT = AllotError("unavailable", "not sent")
_MAY_GROW = (
    "job %r in lane %s stays open, as another generator began it and may still be running;"
    " if that one has died, call close_job"
)
_log = logging.getLogger("allot")


def submit(
    transport: Transport,
    tasks: Iterable[TaskRequest],
    unclosed: Unclosed,
    taken_keys: dict[tuple[str, str | None], str],
    jobs: Callable[[str, str | None], list[Job]],
) -> list[Submission]:
    """`taken_keys` gets a key that was in conflict, for each lane and job that had one."""
    call = _Call(transport, Parts(unclosed))
    try:
        if isinstance(tasks, Collection):
            deque(_one_job_in_each_line(tasks), maxlen=0)
            requests = _split(enumerate(tasks))
            first = next(requests, [])
            if len(first) < len(tasks) and any(task.awaited_jobs for task in tasks):
                # Whole before any is sent, as the look-ups that it needs may fail.
                requests = _split(list(followers_behind(tasks, call.name_of_job)))
            else:
                requests = chain([first], requests)
            if len(first) < len(tasks) or unclosed:
                call.parts.expect(tasks)
        else:
            requests = _split(call.parts.stream(map(_as_it_is, _one_job_in_each_line(tasks))))
        for bodies in requests:
            call.close_ended()
            call.send(bodies)
        call.close_ended()
        call.close_repeated(jobs)
    except Exception:
        call.stop()
        raise
    finally:
        call.parts.leave()
    for job, key in call.taken_keys.items():
        if key is None:
            taken_keys.pop(job, None)
        else:
            taken_keys[job] = key
    return [call.outcomes[place] for place in range(len(call.outcomes))]


def _one_job_in_each_line(tasks: Iterable[TaskRequest]) -> Iterator[TaskRequest]:
    """The first would stay open, with the turn, while the second filled the lane."""
    jobs: dict[str, object] = {}
    for task in tasks:
        if task.singleton and jobs.setdefault(task.singleton, job := (task.lane, task.job)) != job:
            cause = f"two jobs have '{task.singleton}'; send each by a call of its own"
            raise AllotError("invalid", f"singleton: {cause}")
        yield task


def _as_it_is(task: TaskRequest) -> TaskRequest:
    """A generator may fill the same dict or list anew for each task."""
    copies: dict[str, Any] = {
        name: dict(value) if isinstance(value, Mapping) else list(value)
        for name, value in vars(task).items()
        if value is not None and not isinstance(value, (str, bytes, int, tuple))
        if isinstance(value, Iterable)
    }
    same = copy.copy(task) if copies else task
    vars(same).update(copies)
    return same


class _Call:
    """Once a request has used up the patience, it sends no more."""

    def __init__(self, transport: Transport, parts: Parts) -> None:
        self._transport = transport
        self.parts = parts
        self.outcomes: dict[int, Submission] = {}
        self.taken_keys: dict[tuple[str, str | None], str | None] = {}
        self._spoilt: set[str] = set()
        self._repeated: set[str] = set()
        self._pool_serves = True

    def name_of_job(self, job_id: int) -> str | None:
        """None if the pool shows no such job, and then it is for the pool to refuse a follower."""
        try:
            if self._pool_serves:
                job = self._transport.call("GET", f"/v1/jobs/{job_id}", harmless_if_late=True)
                return str(job["job"])
        except AllotError as failure:
            self._pool_serves = failure.code not in TRANSIENT
        return None

    def send(self, bodies: list["_Body"]) -> None:
        bodies.sort(key=lambda body: body.place)
        batch = _Batch(bodies)
        batch.refuse_followers_of(self._spoilt)
        awaited = {job for body in bodies for job in body.given.awaited_jobs}
        self._pool_serves = (
            self._pool_serves
            and _unsent.wait_for(awaited, self._transport.patience_s)
            and batch.send(self._transport, self.parts)
        )
        self._spoilt |= batch.spoilt_jobs()
        for body, outcome in zip(bodies, batch.outcomes, strict=True):
            self.outcomes[body.place] = outcome
            self.taken_keys.setdefault((body.given.lane, body.given.job), None)
            if outcome.status == "duplicate" and body.given.job:
                self._repeated.add(body.given.job)
            if outcome.status == "conflict" and body.given.job:
                self.taken_keys[body.given.lane, body.given.job] = outcome.key

    def close_ended(self) -> None:
        """If this fails, each job's latest task is "unknown", and sending it again closes it."""
        while parts := self.parts.take_ended(_MAX_TASKS):
            body = {"tasks": [], "parts": [entry for part in parts for entry in part.declare({})]}
            error = _NOT_SENT
            if self._pool_serves:
                try:
                    self._transport.call("POST", "/v1/tasks", body, harmless_if_late=True)
                    continue
                except AllotError as failure:
                    if failure.code not in TRANSIENT:
                        raise
                    self._pool_serves, error = False, failure
            for place in map(Part.owe_latest, parts):
                self.outcomes[place] = Submission(self.outcomes[place].key, "unknown", error=error)

    def close_repeated(self, jobs: Callable[[str, str | None], list[Job]]) -> None:
        """A generator's earlier run may have stopped between two of this one's requests."""
        parts = self.parts.of_generator(self._repeated) if self._pool_serves else {}
        few = len(parts) <= _MAX_LOOKUPS
        asked = {(lane, job if few else None) for job in parts for lane in parts[job].owed}
        try:
            closing: list[Json] = []
            for each in (one for at in asked for one in jobs(*at) if one.lane == at[0]):
                part = parts.get(each.job) if each.open_parts else None
                for name, stopped in part.passed(each.open_parts).items() if part else ():
                    if stopped:
                        closing.append(
                            {"lane": each.lane, "job": each.job, "part": name, "last": True}
                        )
                    else:
                        _log.warning(_MAY_GROW, each.job, each.lane)
            self._send_parts(closing)
        except AllotError as failure:
            if failure.code not in TRANSIENT:
                raise
            _log.warning("a job may be open until this call is repeated: %s", failure)

    def stop(self) -> None:
        with suppress(AllotError):
            self._send_parts(self.parts.stop() if self._pool_serves else [])

    def _send_parts(self, entries: list[Json]) -> None:
        for at in range(0, len(entries), _MAX_TASKS):
            body = {"tasks": [], "parts": entries[at : at + _MAX_TASKS]}
            self._transport.call("POST", "/v1/tasks", body, harmless_if_late=True)


def conflicts(transport: Transport, tasks: Iterable[TaskRequest]) -> list[int]:
    places: list[int] = []
    for bodies in _split(enumerate(map(_as_it_is, tasks))):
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
    def of(place: int, task: TaskRequest, key: str | None = None) -> "_Body":
        if key is None:
            key = MADE_UP + secrets.token_hex(_KEY_BYTES) if task.key is None else task.key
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
    def __init__(self, bodies: list[_Body]) -> None:
        self.places = [body.place for body in bodies]
        self._bodies = bodies
        self.outcomes = [Submission(body.key, "refused", error=_NOT_SENT) for body in bodies]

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
                if not jobs.isdisjoint(body.given.awaited_jobs):
                    cause = "it waits for a job of which an earlier task was in conflict"
                    error = AllotError("conflict", cause)
                    self.outcomes[index] = Submission(body.key, "refused", error=error)
            seen |= jobs
            jobs = self.spoilt_jobs() - seen

    def send(self, transport: Transport, parts: Parts) -> bool:
        """Returns whether every task got a final status."""
        unsettled = [i for i, outcome in enumerate(self.outcomes) if not _is_final(outcome)]
        if not unsettled:
            return True
        sent = {index: self._bodies[index].given for index in unsettled}
        self._take_owed_keys(sent, parts.owed_keys)
        declared = parts.declare(sent.values())
        shown = f',"parts":{json.dumps(declared)}' if declared else ""
        try:
            return self._resend(transport, unsettled, shown)
        except AllotError:
            if not any(outcome.stored for outcome in self.outcomes):
                parts.withdraw()
            raise
        finally:
            parts.settle(task for index, task in sent.items() if _is_final(self.outcomes[index]))
            self._note_owed_keys(sent, parts.owed_keys)

    def _take_owed_keys(self, sent: dict[int, TaskRequest], owed: OwedKeys) -> None:
        # Those that bring their keys come first, so that no other task takes one of them.
        for task in sent.values():
            if task.key and task.key.startswith(MADE_UP):
                owed.forget(task, task.key)
        for index, task in sent.items():
            if task.key is None and (key := owed.take(task)):
                self._bodies[index] = _Body.of(self.places[index], task, key)

    def _note_owed_keys(self, sent: dict[int, TaskRequest], owed: OwedKeys) -> None:
        for index, task in sent.items():
            key = self._bodies[index].key
            if MADE_UP_KEY.fullmatch(key) and not _is_final(self.outcomes[index]):
                owed.remember(task, key)

    def _resend(self, transport: Transport, unsettled: list[int], shown: str) -> bool:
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
        Its job may lack the task until a key names the old one.
        An item of a limited job keeps its key, as it would stand behind later ones elsewhere.
        """
        body = self._bodies[index]
        in_order = body.given.max_running is not None and body.given.position is not None
        if body.given.key is None and not in_order and self.outcomes[index].status == "refused":
            key = again(body.key) if body.given.job else None
            self._bodies[index] = _Body.of(body.place, body.given, key)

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
