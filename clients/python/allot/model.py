"""The records of the HTTP interface, under their JSON names."""

import base64
import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from typing import Any, Literal

Json = dict[str, Any]
State = Literal["waiting", "running", "succeeded", "failed", "cancelled", "lost"]
Status = Literal["accepted", "duplicate", "conflict", "refused", "unknown"]
Stream = Literal["stdout", "stderr"]

_TAIL_BYTES = 4096
_LISTS = {"command", "needs", "after", "after_any", "after_failure"}
_LISTS |= {"mounts", "send", "collect", "may_collect", "input_from"}
_LISTS |= {"hosts", "exclude_hosts", "notify_on"}

# The codes of errors that may pass.
TRANSIENT = ("unavailable", "lane_full", "internal")


class AllotError(Exception):
    """A call failed. `code` is the interface's, such as "invalid" or "unavailable".

    It is "output_lost" if a task's output could not be given whole.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


@dataclass(frozen=True)
class JobInput:
    """Those collected files of an earlier job that match `glob`, and are of that `item`."""

    job: str
    glob: str | None = None
    item: int | None = None
    job_id: int | None = None


@dataclass(frozen=True)
class TaskRequest:
    """A task to submit, with a command, a script or a sleep. None means the pool's default.

    `script` is the text of a file to run by its #! line; `command` then holds its arguments.
    `stdout` and `stderr` name files on the peer. `after` names jobs that must succeed first,
    `after_any` jobs that must end, and `after_failure` jobs that must fail, or it is skipped.
    With `hold` it waits for `Client.release_job`, and with `begin_at_ms` for that time.
    With `after_each`, the task with the key "JOB:7" or `position` 7 waits for that job's item 7.
    `max_running` limits the task's job. `job_size` says how many tasks the job has in this lane,
    which is needed only if several calls of `submit` send it.
    A `preemptible` task may be evicted, and run again at no charge, while its lane borrows.
    `send` has digests from `LaneFiles.send`, and `collect` globs for the files to keep. It waits
    for the jobs in `input_from`, and finds what they collected under JOB/ITEM/.
    `image` is "HOST/NAME:TAG", or comes from `LaneFiles.send_image`. `mounts` shows paths of its
    peer there, each as "SRC:DST" or "SRC:DST:ro".
    `notify_to` is told of its job, at the events in `notify_on`: "started", "failed" or "ended".
    """

    lane: str
    command: Sequence[str] | None = None
    _: KW_ONLY
    key: str | None = None
    sleep_ms: int | None = None
    env: Mapping[str, str] | None = None
    cwd: str | None = None
    stdin: str | bytes | None = None
    time_limit_ms: int | None = None
    priority: int | None = None
    slots: int | None = None
    needs: Sequence[str] | None = None
    retries: int | None = None
    at_most_once: bool | None = None
    job: str | None = None
    script: str | None = None
    stdout: str | None = None
    stderr: str | None = None
    memory_mb: int | None = None
    suspend: bool | None = None
    near: str | None = None
    followed: bool | None = None
    devices: Mapping[str, int] | None = None
    grace_ms: int | None = None
    after: Sequence[str] | None = None
    max_running: int | None = None
    job_size: int | None = None
    first_sender: Mapping[str, object] | None = None
    kill_leftovers: bool | None = None
    exclusive: bool | None = None
    warn_signal: str | None = None
    warn_before_ms: int | None = None
    warn_to: str | None = None
    requeueable: bool | None = None
    tags: Mapping[str, str] | None = None
    preemptible: bool | None = None
    append: bool | None = None
    after_any: Sequence[str] | None = None
    after_failure: Sequence[str] | None = None
    hold: bool | None = None
    begin_at_ms: int | None = None
    after_each: str | None = None
    position: int | None = None
    fork_server: str | None = None
    send: Sequence[str] | None = None
    collect: Sequence[str] | None = None
    may_collect: Sequence[str] | None = None
    input_from: Sequence[JobInput | str] | None = None
    image: str | None = None
    mounts: Sequence[str] | None = None
    spare_ids: int | None = None
    hosts: Sequence[str] | None = None
    exclude_hosts: Sequence[str] | None = None
    survive_oom: bool | None = None
    notify_to: str | None = None
    notify_on: Sequence[str] | None = None
    machines: int | None = None
    singleton: str | None = None

    def __post_init__(self) -> None:
        """An iterator would be empty when the task is read or sent again."""
        for name in _LISTS:
            if (value := getattr(self, name)) is not None and isinstance(value, Iterator):
                object.__setattr__(self, name, list(value))

    @property
    def awaited_jobs(self) -> list[str]:
        """Every job that it waits for, in whatever way."""
        each = [self.after_each] if self.after_each else []
        each += [one if isinstance(one, str) else one.job for one in self.input_from or ()]
        return [*(self.after or ()), *(self.after_any or ()), *(self.after_failure or ()), *each]

    @staticmethod
    def from_json(body: Json) -> "TaskRequest":
        known = known_fields(TaskRequest, body)
        if "stdin_base64" in body:
            known["stdin"] = base64.b64decode(body["stdin_base64"])
        if inputs := body.get("input_from"):
            known["input_from"] = [JobInput(**known_fields(JobInput, one)) for one in inputs]
        return TaskRequest(**known)

    def to_json(self) -> Json:
        body = _given(self)
        for name in body.keys() & _LISTS:
            if isinstance(body[name], str):
                raise TypeError(f"{name} must be a list of strings, not one string")
            body[name] = list(body[name])
        for name in body.keys() & {"env", "devices", "tags"}:
            body[name] = dict(body[name])
        if self.input_from:
            inputs = (JobInput(one) if isinstance(one, str) else one for one in self.input_from)
            body["input_from"] = list(map(_given, inputs))
        if isinstance(self.stdin, bytes):
            body["stdin_base64"] = base64.b64encode(body.pop("stdin")).decode()
        return body


@dataclass(frozen=True)
class Submission:
    """What became of one task. Only "unknown" leaves open whether it is stored."""

    key: str
    status: Status
    id: str | None = None
    error: AllotError | None = None
    job_id: int | None = None

    @property
    def stored(self) -> bool:
        return self.status in ("accepted", "duplicate")

    @staticmethod
    def from_json(body: Json) -> "Submission":
        cause = body.get("error")
        error = AllotError(cause["code"], cause["message"]) if cause else None
        return Submission(body["key"], body["status"], body.get("id"), error, body.get("job_id"))


@dataclass(frozen=True)
class LongOutput:
    """A stream that a result does not hold whole.

    `place` is where it was when the result was recorded: in the file "store", on its "peer",
    which copies it when it can, or "nowhere". `digest` is the SHA-256 of the bytes that are kept.
    """

    bytes: int
    place: Literal["store", "peer", "nowhere"]
    digest: str | None = None


@dataclass(frozen=True)
class Result:
    """The one recorded result of a task. `exit_code` is None if it was cancelled or lost.

    `output` and `stderr` are text, and but for `Client.run` only the last 4 KiB of each stream.
    `Client.output` gives the exact bytes, and `long_output` and `long_stderr` say where those are
    if the text is not all. `files` is the digest of the set that it collected. `slow_start` has the
    milliseconds in each stage of a start that took 50 or more.
    """

    output: str
    attempt: int
    finished_at_ms: int
    charged_ms: int
    exit_code: int | None = None
    peer: str | None = None
    started_at_ms: int | None = None
    reason: str | None = None
    stderr: str = ""
    suspended_ms: int | None = None
    host: str | None = None
    cpu_ms: int | None = None
    peak_memory_mb: int | None = None
    slowed_ms: int | None = None
    slowed_for: Sequence[str] = ()
    mean_speed: float | None = None
    output_lost: bool = False
    evictions: int = 0
    files: str | None = None
    long_output: LongOutput | None = None
    long_stderr: LongOutput | None = None
    slow_start: dict[str, int] | None = field(default=None, hash=False)

    @property
    def slowing(self) -> str | None:
        """Words to follow "it", which say how it was slowed. None if it never was."""
        parts = []
        if self.slowed_ms:
            speed = self.mean_speed
            mean = "" if speed is None else f", to a mean speed of {int(100 * speed)}%"
            parts.append(f"slowed for {self.slowed_ms / 1000:.1f}s{mean}")
        if self.suspended_ms:
            parts.append(f"suspended for {self.suspended_ms / 1000:.1f}s")
        if not parts:
            return None
        lanes = ("lane " if len(self.slowed_for) == 1 else "lanes ") + ", ".join(self.slowed_for)
        whom = f", to make way for {lanes}" if self.slowed_for else ""
        return "was " + ", and ".join(parts) + whom


@dataclass(frozen=True)
class Attempt:
    """How an attempt ended that did not become its task's result."""

    attempt: int
    started_at_ms: int
    ended_at_ms: int
    host: str | None = None
    exit_code: int | None = None
    reason: str | None = None


@dataclass(frozen=True)
class Task:
    """A task at one moment. It has a result exactly when its state is final.

    `request` is kept for a task that did not succeed, so that it can be sent again. `speed`,
    `host` and `started_at_ms` are those of a running task. `cause` says why a task waits, and is
    given only by `Client.tasks`. `cpu_ms` and the fields after it are a running command's use so
    far, beside what it was given, and come only from `Client.task`.
    """

    id: str
    lane: str
    state: State
    accepted_at_ms: int
    attempts: int
    key: str | None = None
    job: str | None = None
    result: Result | None = None
    peers: list[str] | None = None
    request: TaskRequest | None = None
    suspended: bool = False
    speed: float | None = None
    command: str | None = None
    submitter: str | None = None
    host: str | None = None
    started_at_ms: int | None = None
    earlier_attempts: Sequence[Attempt] = ()
    stdout_file: str | None = None
    stderr_file: str | None = None
    cause: str | None = None
    job_id: int | None = None
    tags: Mapping[str, str] | None = None
    position: int | None = None
    cpu_ms: int | None = None
    memory_mb: int | None = None
    peak_memory_mb: int | None = None
    slots: int | None = None
    memory_limit_mb: int | None = None
    members: Sequence[str] | None = None

    @property
    def item(self) -> int | None:
        """Its number in its job, if it has a position or its key is JOB:NUMBER."""
        if self.position is not None or self.job is None:
            return self.position
        number = re.fullmatch(re.escape(self.job) + ":([0-9]{1,18})", self.key or "")
        return int(number[1]) if number else None

    @property
    def skipped(self) -> bool:
        """Whether it was cancelled as it was not needed, which is no failure."""
        reason = self.result.reason if self.result else None
        return self.state == "cancelled" and (reason or "").startswith("skipped: ")

    @staticmethod
    def from_json(body: Json) -> "Task":
        known = known_fields(Task, body)
        if known.get("result") is not None:
            result = known_fields(Result, known["result"])
            for name in {"long_output", "long_stderr"} & result.keys():
                result[name] = LongOutput(**known_fields(LongOutput, result[name]))
            known["result"] = Result(**result)
        if known.get("request") is not None:
            known["request"] = TaskRequest.from_json(known["request"])
        if ends := known.get("earlier_attempts"):
            known["earlier_attempts"] = [Attempt(**known_fields(Attempt, end)) for end in ends]
        return Task(**known)


@dataclass(frozen=True)
class ResultPage:
    """Finished tasks, and the cursor from which to read on.

    `more` says that the page is empty only because passing over others' results took too long.
    """

    tasks: list[Task]
    next: str
    unreachable_shards: Sequence[int] = ()
    more: bool = False


@dataclass(frozen=True)
class Job:
    """How many of a job's tasks in one lane are in each state.

    `suspended` and `slowed` are among the `running`. `expected_finish_at_ms` is when it will likely
    end if no new work comes, or None if that cannot be told. `state` says whether it has ended, and
    how. It counts its `rerun`, the `missing` tasks that were declared and have not arrived, and the
    `open_parts` of senders that have not finished. `id` is its number in the pool.
    `skipped` are among the `cancelled`. They were not needed, and fail nothing.
    `held` are among the `waiting`. `priority` and the limits are set if they were changed.
    """

    lane: str
    job: str
    waiting: int
    running: int
    succeeded: int
    failed: int
    cancelled: int
    lost: int
    suspended: int = 0
    slowed: int = 0
    charged_ms: int | None = None
    accepted_at_ms: int | None = None
    finished_at_ms: int | None = None
    expected_finish_at_ms: int | None = None
    state: Literal["unfinished", "incomplete", "failed", "unknown", "succeeded"] = "unknown"
    missing: int = 0
    rerun: str | None = None
    id: int = 0
    open_parts: Sequence[str] = ()
    rerun_of: str | None = None
    skipped: int = 0
    held: int = 0
    priority: int | None = None
    rerun_id: int | None = None
    on_hold: bool = False
    time_limit_ms: int | None = None
    max_running: int | None = None

    @property
    def ended(self) -> bool:
        return self.state not in ("unfinished", "incomplete")

    @property
    def unfinished(self) -> int:
        return self.waiting + self.running


@dataclass(frozen=True)
class Explanation:
    """Why a task is in its state, as a word for programs and as a sentence."""

    cause: str
    message: str


@dataclass(frozen=True)
class Output:
    """A piece of what one attempt printed. `offset` is later than asked for if output was cut.

    `file` is the file on the peer that took the stream, if the task named one.
    """

    attempt: int
    offset: int
    data: bytes
    ended: bool
    file: str | None = None


def _given(record: object) -> Json:
    return {name: value for name, value in vars(record).items() if value is not None}


def is_cut(tail: str) -> bool:
    """Whether a result's text may lack the start of its stream."""
    return len(tail.encode()) > _TAIL_BYTES


def known_fields(record: type[Any], body: Json) -> Json:
    """Drops the fields that a newer peer may add."""
    names = record.__dataclass_fields__.keys()
    return dict(body) if body.keys() <= names else {n: body[n] for n in body.keys() & names}
