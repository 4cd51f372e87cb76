"""The calls of a pool."""

import base64
import copy
import io
import os
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import replace
from datetime import date
from functools import partial
from pathlib import Path
from typing import IO, Literal
from urllib.parse import quote, urlencode

from allot import _backup, _batch, _follow, _unsent
from allot._parts import Unclosed
from allot._transport import Transport
from allot.files import LaneFiles
from allot.model import (
    AllotError,
    Explanation,
    Job,
    Json,
    Output,
    ResultPage,
    State,
    Stream,
    Submission,
    Task,
    TaskRequest,
    is_cut,
    known_fields,
)

_LONG_POLL_S = 5.0
_TASKS_PER_PAGE = 1000
_POLL_INTERVAL_S = 0.2
_CANCEL_HOLD_S = 20.0
_RERUN_HOLD_S = 20.0
# A peer gives each shard this long to read its charges.
_CHARGES_HOLD_S = 15.0

_Whom = list[str] | Literal["all"]


class Client:
    """A blocking client of one pool, safe to share between threads.

    Each call moves on to another peer and tries again while the pool cannot serve it, for up to
    `patience_s`. After that, and at once for a mistake in the call, it raises `AllotError`.
    Arguments that are left out come from ALLOT_URL, ALLOT_TOKEN and ALLOT_CA. Where a call takes a
    task's id, a key that has a colon will do, such as "JOB:ITEM".
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: str | None = None,
        patience_s: float = 30,
    ) -> None:
        if urls is None:
            urls = os.environ.get("ALLOT_URL", "")
        if isinstance(urls, str):
            urls = [url for url in urls.split(",") if url.strip()]
        if token is None:
            token = os.environ.get("ALLOT_TOKEN", "")
        ca_file = ca_file or os.environ.get("ALLOT_CA") or None
        self._transport = Transport(urls, token.strip(), ca_file, patience_s)
        self._unclosed = Unclosed()
        self._taken_keys: dict[tuple[str, str | None], str] = {}

    def submit(self, tasks: Iterable[TaskRequest]) -> list[Submission]:
        """Submits any number of tasks, and returns their statuses in the same order.

        A task with no key gets a random one, so no resend runs it twice. A task is left "refused"
        or "unknown" only when patience ends; send it again with the key in its status. An invalid
        task raises: its request stored nothing, but the earlier requests of a long list stand.
        A job that the call leaves half sent stays open until this client has sent the rest, or
        the whole call is repeated with the same keys, or `close_job` is called.
        """
        return _batch.submit(self._transport, tasks, self._unclosed, self._taken_keys, self.jobs)

    def conflicts(self, tasks: Iterable[TaskRequest]) -> list[int]:
        """The places of the tasks whose keys belong to different tasks. It stores nothing."""
        return _batch.conflicts(self._transport, tasks)

    def run(
        self, task: TaskRequest, *, stdout: IO[bytes] | None = None, stderr: IO[bytes] | None = None
    ) -> Task:
        """Submits one task and waits for its result, whose texts are whole up to 8 MiB.

        A binary file given as `stdout` gets every byte of the attempt that counts: as it comes or,
        if the task has retries, at the end. `stderr` gets every attempt's. If one cannot get all
        of the last attempt, this raises "output_lost".
        """
        if stdout is None and stderr is None:
            return self._with_whole_texts(self.wait(self._submit_one(task)))
        with ExitStack() as stack:
            # The task waits for its reader on both streams, so both are read.
            nowhere = stack.enter_context(Path(os.devnull).open("wb"))
            sinks: dict[Stream, _follow.Sink] = {
                "stdout": _follow.Sink(nowhere)
                if stdout is None
                else stack.enter_context(_follow.data_sink(stdout, bool(task.retries))),
                "stderr": _follow.Sink(nowhere) if stderr is None else _follow.Log(stderr),
            }
            task_id = self._submit_one(replace(task, followed=True))
            try:
                return self._copy(task_id, sinks)
            except BaseException:
                _follow.leave(partial(self._with_patience(0)._piece, task_id, reader=True))
                raise

    def output(self, task_id: str, stream: Stream = "stdout") -> bytes:
        """Waits for the result, and returns one stream exactly, or raises "output_lost".

        A peer keeps up to 8 MiB of each. For more, give `run` a file, or the task its `stdout`.
        """
        task = self.wait(task_id)
        if file := task.stdout_file if stream == "stdout" else task.stderr_file:
            raise AllotError("output_lost", f"the task's {stream} went to the file {file}")
        whole = io.BytesIO()
        self._copy(task_id, {stream: _follow.Sink(whole)}, reader=False)
        return whole.getvalue()

    def task(self, task_id: str, wait_s: float = 0) -> Task:
        """Returns as soon as the task has a result, or else as it stands after the wait."""
        return Task.from_json(self._get(_task_path(task_id), wait_s))

    def wait(self, task_id: str) -> Task:
        """Waits for the task's result, however long that takes."""
        while (task := self.task(task_id, _LONG_POLL_S)).result is None:
            pass
        return task

    def cancel(self, task_id: str) -> Task:
        """Returns the task with the result that stands, which is its own if it had one.

        A running task may take its grace period to end.
        """
        if ":" in task_id:
            # A key may name a later task by the time that a late copy arrives.
            task_id = self.task(task_id).id
        task = self._ask_to_cancel(task_id)
        return task if task.result is not None else self.wait(task_id)

    def signal(self, task_id: str, signal: str, to: str = "main") -> Task:
        """Sends a signal such as "USR1" to a running task's "main", "all" or "env:NAME"."""
        path, body = _task_path(task_id), {"signal": signal, "to": to}
        reply = self._transport.call_at_revision(path + "/signal", body, path + "/revision")
        return Task.from_json(reply)

    def requeue(self, task_id: str) -> Task:
        """Stops the present attempt of a `requeueable` task, which then waits to start again."""
        task = self.task(task_id)
        path, body = _task_path(task.id) + "/requeue", {"attempt": max(1, task.attempts)}
        return Task.from_json(self._transport.call("POST", path, body, harmless_if_late=True))

    def why(self, task_id: str) -> Explanation:
        return Explanation(**known_fields(Explanation, self._get(_task_path(task_id) + "/why")))

    def logs(
        self,
        task_id: str,
        attempt: int | None = None,
        *,
        follow: bool = False,
        stream: Stream = "stdout",
    ) -> Iterator[Output]:
        """What is kept of a stream of one attempt, by default the latest; if following, all.

        The pieces' offsets show where some was cut.
        """
        offset = 0
        while True:
            piece = self._piece(task_id, attempt, stream, offset)
            offset = piece.offset + len(piece.data)
            # An attempt that has printed nothing may yet be given back unstarted.
            attempt = piece.attempt if offset else attempt
            if piece.data:
                yield piece
            if piece.ended or not (piece.data or follow):
                return
            if not piece.data:
                time.sleep(_POLL_INTERVAL_S)

    def results(
        self,
        lane: str | None = None,
        after: str | None = None,
        wait_s: float = 0,
        *,
        job: str | None = None,
    ) -> ResultPage:
        """One page of the finished tasks of a lane and those under it, or of all lanes."""
        page = self._get("/v1/results", wait_s, lane=lane, job=job, after=after)
        page["tasks"] = [Task.from_json(task) for task in page["tasks"]]
        return ResultPage(**known_fields(ResultPage, page))

    def follow(
        self, lane: str | None = None, after: str | None = None, *, job: str | None = None
    ) -> Iterator[ResultPage]:
        """The endless feed of pages, which together hold each finished task once.

        A quiet lane gives an empty page every few seconds. Keep a page's `next` to carry on later.
        """
        while True:
            page = self.results(lane, after, _LONG_POLL_S, job=job)
            yield page
            after = page.next

    def finished(self, lane: str | None = None, *, job: str | None = None) -> Iterator[Task]:
        """The tasks that have finished by now. If a shard stays away, it raises at the end."""
        after, give_up_at = None, None
        while True:
            page = self._get("/v1/results", lane=lane, job=job, after=after)
            yield from map(Task.from_json, page["tasks"])
            # A busy lane never gives an empty page, but one with tasks can say that no more follow.
            if not page.get("more", bool(page["tasks"])):
                give_up_at = give_up_at or time.monotonic() + self._transport.patience_s
                if not page.get("unreachable_shards") or time.monotonic() >= give_up_at:
                    break
                time.sleep(_POLL_INTERVAL_S)
            after = page["next"]
        _check_whole(page.get("unreachable_shards", ()))

    def tasks(
        self,
        lane: str | None = None,
        *,
        job: str | None = None,
        state: State | Iterable[State] = (),
        host: str | None = None,
        key: str | None = None,
        tag: str | None = None,
        finished_since_ms: int | None = None,
    ) -> Iterator[Task]:
        """The unfinished tasks that match, oldest first, and then the finished, newest first.

        One that finishes meanwhile may come twice. A shard that is out of reach raises at the end.
        """
        states = state if isinstance(state, str) else ",".join(state)
        filters: Json = {"lane": lane, "job": job, "state": states, "host": host, "key": key}
        filters |= {"tag": tag, "finished_since_ms": finished_since_ms}
        after, unreachable = None, []
        while True:
            page = self._get("/v1/tasks", 0, after=after, limit=_TASKS_PER_PAGE, **filters)
            yield from map(Task.from_json, page["tasks"])
            unreachable += page.get("unreachable_shards", [])
            if (after := page.get("next")) is None:
                break
        _check_whole(unreachable)

    def jobs(self, lane: str | None = None, job: str | None = None) -> list[Job]:
        """The counts of one job or of all, in each lane under `lane`."""
        jobs: list[Job] = []
        after = None
        while True:
            page = self._get("/v1/jobs", lane=lane, job=job, after=after)
            jobs += _jobs(page)
            if (after := page.get("next")) is None:
                return jobs

    def job(self, job_id: int) -> Job:
        return Job(**known_fields(Job, self._get(f"/v1/jobs/{job_id:d}")))

    def wait_for_job(self, lane: str, job: str) -> list[Job]:
        """Waits until the job has ended, which needs all the tasks that were declared.

        It has succeeded if its `state` says so in each lane.
        It returns nothing if there is no such job, and raises "conflict" if the job lacks a task
        that this client could not add.
        """
        _unsent.let_end(job)
        while True:
            parts = self.jobs(lane, job)
            if all(part.ended for part in parts):
                return parts
            for part in parts:
                key = self._taken_keys.get((part.lane, job))
                if key is not None and part.state == "incomplete":
                    cause = f"job {job!r} lacks a task whose key, {key!r}, belongs to another"
                    raise AllotError("conflict", f"{cause}; send it with a new key, or cancel")
            time.sleep(_POLL_INTERVAL_S)

    def cancel_job(self, lane: str, job: str) -> list[Job]:
        return _jobs(self._send_to_job("cancel", {"lane": lane, "job": job}, _CANCEL_HOLD_S))

    def close_job(self, lane: str, job: str) -> list[Job]:
        """Declares a job whole as it is, though its sender meant to send more."""
        return _jobs(self._send_to_job("close", {"lane": lane, "job": job}))

    def hold_job(self, lane: str, job: str) -> list[Job]:
        """When this returns, the pool grants no further task of the job until it is released."""
        return self._change_job(lane, job, held=True)

    def release_job(self, lane: str, job: str) -> list[Job]:
        """Lets a job's tasks start, also those that were sent held."""
        return self._change_job(lane, job, held=False)

    def set_job(
        self,
        lane: str,
        job: str,
        *,
        priority: int | None = None,
        time_limit_ms: int | None = None,
        max_running: int | None = None,
    ) -> list[Job]:
        """Replaces these in the job's unfinished and later tasks. 0 lifts a limit."""
        given = {"priority": priority, "time_limit_ms": time_limit_ms, "max_running": max_running}
        return self._change_job(lane, job, **{k: v for k, v in given.items() if v is not None})

    def rerun_job(
        self,
        lane: str,
        job: str,
        state: State | Iterable[State] = "failed",
        *,
        name: str | None = None,
        after: Sequence[str] | None = None,
        memory_mb: int | None = None,
        slots: int | None = None,
        time_limit_ms: int | None = None,
        followers: bool = False,
    ) -> str | None:
        """Runs an ended job's tasks in these states again, and returns the new job's name.

        It returns None if there are none. `after` replaces the jobs that they waited for, and the
        limits replace their own. `followers` also reruns the tasks that were cancelled behind it,
        and raises if it had to leave some out.
        """
        states = [state] if isinstance(state, str) else list(state)
        body: Json = {"lane": lane, "job": job, "states": states, "as": name, "after": after}
        body |= {"memory_mb": memory_mb, "slots": slots, "time_limit_ms": time_limit_ms}
        body["followers"] = followers or None
        while True:
            given = {field: value for field, value in body.items() if value is not None}
            reply = self._send_to_job("rerun", given, _RERUN_HOLD_S)
            if reply.get("next") is None:
                if left_out := reply.get("left_out"):
                    cause = f"{reply['job']} was sent, but not every follower: "
                    raise AllotError("conflict", cause + "; ".join(map(str, left_out)))
                return reply["job"] if reply["tasks"] else None
            body["cursor"] = reply["next"]

    def files(self, lane: str) -> LaneFiles:
        """The files that a lane's tasks are sent, and those that they collect."""
        return LaneFiles(self, self._transport, lane)

    def usage(self, since_s: float = 3600, steps: int = 1) -> Json:
        return self._get("/v1/usage", since=f"{round(since_s * 1000)}ms", steps=steps)

    def charges(
        self,
        lane: str | None = None,
        *,
        by: Literal["lane", "job", "submitter"] = "lane",
        since: date | str = "30d",
        until: date | str | None = None,
    ) -> Json:
        """What finished tasks were charged, over whole days in UTC, for up to a year back.

        The first and the last day are each a date, or a time ago such as "90d".
        """
        target = _target("/v1/charges", lane=lane, by=by, since=_day(since), until=_day(until))
        return self._transport.call("GET", target, hold_s=_CHARGES_HOLD_S, harmless_if_late=True)

    def create_token(
        self,
        name: str,
        lane: str | None = None,
        *,
        read_only: bool = False,
        expires_in_s: float | None = None,
        account: str | None = None,
    ) -> str:
        """Returns the secret of a new token for a lane and those under it.

        A read-only token needs no lane, and then sees the whole pool.
        With an account, the token's tasks run as that Unix user, on peers that allow it.
        """
        body = {"name": name, "lane": lane, "read_only": read_only, "account": account}
        if expires_in_s is not None:
            body["expires_in"] = f"{expires_in_s:.3f}s"
        return str(self._transport.change("POST", "/v1/tokens", body)["token"])

    def replace_admin_token(self) -> str:
        """Ends the admin token, and returns a new one."""
        return str(self._transport.change("POST", "/v1/admin-token", {})["token"])

    def tokens(self) -> dict[str, str]:
        """Each token's lane, by its name."""
        return {token["name"]: token["lane"] for token in self._get("/v1/tokens")["tokens"]}

    def revoke_token(self, name: str) -> list[str]:
        """Returns the hosts of the members that did not confirm it."""
        answer = self._transport.change("DELETE", "/v1/tokens/" + quote(name, safe=""))
        return list(answer.get("silent_peers", []))

    def lanes(self) -> Json:
        return self._get("/v1/lanes")

    def set_lanes(self, tree: Json, *, force: bool = False) -> Json:
        """Replaces the weight tree, whole or not at all. It has the shape that `lanes` returns.

        Only with `force` does it remove a lane that has unfinished tasks or tokens.
        """
        return self._transport.change("PUT", "/v1/lanes?force=true" if force else "/v1/lanes", tree)

    def peers(self) -> Json:
        return self._get("/v1/peers")

    def cordon(self, peer: str) -> list[Json]:
        """Keeps new tasks from a peer, also after it restarts, and returns the peers it named.

        The name may be a host, id, address or URL. A host stands for all its peers.
        """
        return list(self._transport.change("POST", "/v1/cordon", {"peer": peer})["peers"])

    def upgrade(self) -> Json:
        """The peers' releases, and the level that they have agreed on."""
        return self._get("/v1/upgrade")

    def finish_upgrade(self) -> Json:
        """Raises the agreed level, after which no peer can go back."""
        return self._transport.change("POST", "/v1/upgrade/finish", {})

    def pause(self) -> Json:
        """How the pool has gone back in time, if it waits for `resume`, and its tokens."""
        return self._get("/v1/resume")

    def resume(
        self, seen: Json, *, first_job_id: int | None = None, min_fence: int | None = None
    ) -> None:
        """Lets the pool start tasks again, unless it has gone back further than `pause` showed."""
        body = {"pause": seen["id"], "first_job_id": first_job_id, "min_fence": min_fence}
        given = {name: value for name, value in body.items() if value is not None}
        self._transport.change("POST", "/v1/resume", given)

    def forget(self, disk: str) -> None:
        """Declares the disk with this id lost, so that no shard waits for it."""
        self._transport.change("POST", "/v1/forget", {"disk": disk})

    def uncordon(self, peer: str) -> list[Json]:
        return list(self._transport.change("POST", "/v1/uncordon", {"peer": peer})["peers"])

    def restart(self, peers: _Whom, *, percent: int = 10, task_wait: str | None = None) -> Json:
        """Has peers finish their tasks and restart, as many at once as the pool can spare.

        `peers` is a list of names, or "all". It returns at once, and `stops` tells the progress.
        """
        return self._plan_stops("/v1/restart", peers, {"percent": percent, "task_wait": task_wait})

    def stop(self, peers: _Whom, *, percent: int = 10, task_wait: str | None = None) -> Json:
        """As `restart`, but they stay down. With "all", the whole pool stops together."""
        return self._plan_stops("/v1/stop", peers, {"percent": percent, "task_wait": task_wait})

    def cancel_stops(self, peers: _Whom) -> Json:
        """Calls off stops that are not yet granted, and stops waiting for peers that are away."""
        return self._plan_stops("/v1/stops/cancel", peers, {})

    def stops(self) -> Json:
        return self._get("/v1/stops")

    def _plan_stops(self, path: str, peers: _Whom, terms: Json) -> Json:
        whom: Json = {"all": True} if peers == "all" else {"peers": peers}
        body = whom | terms | {"epoch": self.stops()["epoch"]}
        return self._transport.call("POST", path, body, harmless_if_late=True)

    def audit(
        self,
        lane: str | None = None,
        *,
        by: str | None = None,
        action: str | None = None,
        subject: str | None = None,
        since: date | str | None = None,
        until: date | str | None = None,
    ) -> Iterator[Json]:
        """Who changed or cancelled what, oldest first. The times are given as for `charges`."""
        query = {"lane": lane, "by": by, "action": action, "subject": subject}
        query |= {"since": _day(since), "until": _day(until)}
        while True:
            page = self._get("/v1/audit", 0, **query)
            _check_whole(page["unreachable_shards"])
            yield from page["entries"]
            if "next" not in page:
                return
            query["after"] = page["next"]

    def backup(
        self, path: str | os.PathLike[str], *, files: bool = True, skip_lost: bool = False
    ) -> None:
        """Saves all that the pool has accepted, with tasks' files and long output.

        The file appears once it is whole. A folder gains a backup, and only the objects that it
        lacks. With `files=False` it needs no file store. If an object cannot be had, it saves the
        rest and then fails, unless `skip_lost` is set.
        """
        _backup.save(self._transport, Path(path), files, skip_lost)

    def restore(
        self,
        path: str | os.PathLike[str],
        shards: Sequence[int] | None = None,
        *,
        files: bool = True,
    ) -> bool:
        """Founds a pool from a backup, with the operator's token, or refills destroyed shards.

        It raises `ValueError`, and changes nothing, if the file is cut short or damaged.
        It returns False, and changes nothing, if an earlier call has put this backup in place.
        """
        return _backup.restore(self._transport, Path(path), shards, files)

    def ledger(self) -> Json:
        return self._get("/v1/ledger")

    def demand(self) -> Json:
        """What waits only for machines, by shape. It needs a token for the whole pool."""
        return self._get("/v1/demand")

    def status(self) -> Json:
        """A figure that is unknown, as a shard is out of reach, has no key. It is not 0."""
        return self._get("/v1/status")

    def _with_patience(self, patience_s: float) -> "Client":
        """A client that shares this one's connections."""
        client = copy.copy(self)
        client._transport = copy.copy(self._transport)
        client._transport.patience_s = patience_s
        return client

    def _change_job(self, lane: str, job: str, **change: int) -> list[Job]:
        return _jobs(self._send_to_job("change", {"lane": lane, "job": job, **change}))

    def _send_to_job(self, verb: str, body: Json, hold_s: float = 0) -> Json:
        revision_at = _target("/v1/jobs/revision", lane=body["lane"], job=body["job"])
        return self._transport.call_at_revision("/v1/jobs/" + verb, body, revision_at, hold_s)

    def _abandon_job(self, lane: str, job: str) -> None:
        self._send_to_job("close", {"lane": lane, "job": job, "abandon": True})

    def _declare_part(self, lane: str, job: str, part: str, *, last: bool) -> None:
        body = {"tasks": [], "parts": [{"lane": lane, "job": job, "part": part, "last": last}]}
        self._transport.call("POST", "/v1/tasks", body, harmless_if_late=True)

    def _ask_to_cancel(self, task_id: str) -> Task:
        path = _task_path(task_id) + "/cancel"
        reply = self._transport.call("POST", path, {}, _CANCEL_HOLD_S, harmless_if_late=True)
        return Task.from_json(reply)

    def _submit_one(self, task: TaskRequest) -> str:
        [submission] = self.submit([task])
        if submission.error is not None:
            cause = f"{submission.status} (key {submission.key}): {submission.error.message}"
            raise AllotError(submission.error.code, cause)
        assert submission.id is not None
        return submission.id

    def _with_whole_texts(self, task: Task) -> Task:
        """A text that cannot be had whole keeps the first line which says that it was cut."""
        assert task.result is not None
        texts: dict[Stream, str] = {"stdout": task.result.output, "stderr": task.result.stderr}
        for stream, tail in texts.items():
            if is_cut(tail):
                with suppress(AllotError):
                    texts[stream] = self.output(task.id, stream).decode(errors="replace")
        result = replace(task.result, output=texts["stdout"], stderr=texts["stderr"])
        return replace(task, result=result)

    def _copy(self, task_id: str, sinks: dict[Stream, _follow.Sink], reader: bool = True) -> Task:
        return _follow.follow(
            lambda wait_s: self.task(task_id, wait_s),
            lambda attempt, stream, offset: self._piece(task_id, attempt, stream, offset, reader),
            sinks,
        )

    def _piece(
        self, task_id: str, attempt: int | None, stream: Stream, offset: int, reader: bool = False
    ) -> Output:
        path = _task_path(task_id) + "/output"
        body = self._get(
            path, attempt=attempt, stream=stream, offset=offset, reader="true" if reader else None
        )
        data = base64.b64decode(body["bytes"])
        return Output(body["attempt"], body["offset"], data, body["ended"], body.get("file"))

    def _get(self, path: str, wait_s: float = 0, **parameters: str | int | None) -> Json:
        if wait_s > 0:
            parameters["wait"] = f"{round(wait_s * 1000)}ms"
        target = _target(path, **parameters)
        return self._transport.call("GET", target, hold_s=wait_s, harmless_if_late=True)


def _target(path: str, **parameters: str | int | None) -> str:
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def _day(day: date | str | None) -> str | None:
    return f"{day:%Y-%m-%d}" if isinstance(day, date) else day


def _check_whole(unreachable_shards: Sequence[int]) -> None:
    if unreachable_shards:
        cause = f"part of the task store (shards {unreachable_shards}) is out of reach"
        advice = "try again, and if it lasts, see `allot status`"
        raise AllotError("unavailable", f"{cause}; {advice}")


def _jobs(body: Json) -> list[Job]:
    return [Job(**known_fields(Job, job)) for job in body["jobs"]]


def _task_path(task_id: str) -> str:
    return "/v1/tasks/" + quote(task_id, safe="")
