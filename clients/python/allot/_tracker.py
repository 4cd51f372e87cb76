"""Takes an executor's futures through the pool: sends their calls, and collects the outcomes."""

import contextvars
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import count, islice
from typing import TYPE_CHECKING, Any, TypeVar

from allot import _unsent
from allot._canceller import Canceller, wait_out
from allot._crew import Crew, first_of
from allot._job_keeper import JobKeeper
from allot._marks import Judge
from allot.client import Client
from allot.model import TRANSIENT, AllotError, Submission, Task, TaskRequest

if TYPE_CHECKING:
    from allot._call_pickle import PickledCall
    from allot._caller import Call, Caller, Outcome

_T = TypeVar("_T")

_BATCH = 1_000
_POLL_S = 1.0
_LONE_WAIT_S = 0.25
_FLUSH_POLL_S = 0.01
_AUDIT_PERIOD_S = 10.0
# The tracker does the resending, so that it can leave out what is cancelled meanwhile.
_SEND_PATIENCE_S = 1.0
_FETCH_THREADS = 8
_MAX_RERUNS = 2
# How the pool says that it cancelled a task, where nobody asked it to.
_FOR_ANOTHER_JOB = "it was to run after"


class TaskFuture(Future[_T]):
    """It stays pending until it is done, as only a pending future can be cancelled."""

    def __init__(self, client: Client) -> None:
        super().__init__()
        self.task_id: str | None = None
        self.has_generator = False
        self.holds_job = False
        self._client = client

    def add_done_callback(self, fn: Callable[[Future[_T]], object]) -> None:
        """It runs in the present context, so a call that it submits has that `decimal` context."""
        context = contextvars.copy_context()
        super().add_done_callback(lambda future: context.run(fn, future))

    def running(self) -> bool:
        """Asks the pool."""
        if self.done() or self.task_id is None:
            return False
        return self._client.task(self.task_id).state == "running"


@dataclass
class _Entry:
    """A call's task. It is unsent until it has an `id`, and then stored until it is `ended`."""

    future: TaskFuture[Any]
    call: "Call"
    request: TaskRequest
    # The future of a `map`'s chunk gets the outcomes of all its calls.
    is_chunk: bool
    reruns: int = 0
    may_be_stored: bool = False
    id: str | None = None
    # A result can arrive before the reply that says whether its task is this one.
    result: Task | None = None

    @property
    def key(self) -> str:
        return str(self.request.key)

    @property
    def ended(self) -> bool:
        return self.result is not None and self.result.id == self.id

    def to_send(self) -> TaskRequest:
        """A call that is cancelled while in doubt is never sent again.

        A stand-in takes its key, so that the pool refuses a copy which is still on its way.
        """
        if not self.future.done():
            return self.request
        return replace(self.request, command=["false"], stdin=None, fork_server=None, send=None)


class Tracker:
    """An error settles only the calls that it is about."""

    def __init__(self, client: Client, lane: str, job: str, caller: "Caller") -> None:
        self._client = client
        self._hasty = client._with_patience(_SEND_PATIENCE_S)
        # Set when a call that is being sent is cancelled, which ends the tries of its batch.
        self._withdrawn = threading.Event()
        self._sends_by = self._hasty_sender = client._with_patience(_SEND_PATIENCE_S)
        self._patient_sender = client._with_patience(client._transport.patience_s)
        for sender in self._hasty_sender, self._patient_sender:
            sender._transport.is_withdrawn = self._withdrawn.is_set
        self._lane = lane
        self.job = job
        self._caller = caller
        self._judge = Judge()
        self._numbers = count()
        self._cursor: str | None = None
        self._audit_at = time.monotonic() + _AUDIT_PERIOD_S
        self.closed = False
        self._sealed = False
        self._dropped = False
        self._has_begun = False
        self._cancels_all = False
        self._inherited = False
        # By their tasks' keys. An entry is open until its future is done.
        self._open: dict[str, _Entry] = {}
        self._unsent: dict[str, _Entry] = {}
        self._to_fetch: dict[str, _Entry] = {}
        self._lone: dict[str, str] = {}
        # Futures' callbacks run one at a time, as with a local pool of processes.
        self._settling = threading.RLock()
        self._lock = lock = threading.Condition()
        self._sender = Crew(lock, self._take_batch, self._send)
        self._keeper = JobKeeper(
            self._hasty, lane, job, lock, lambda: self._cancels_all, self._sender.wake
        )
        self._collector = Crew(lock, lambda: bool(self._open), self._collect)
        self._waiter = Crew(lock, lambda: first_of(self._lone), self._await_lone)
        self._fetchers = Crew(lock, lambda: first_of(self._to_fetch), self._finish, _FETCH_THREADS)
        self._canceller = Canceller(client, lane, job, lock, self._wants_none)
        _unsent.by_job[job] = self

    def add(self, name: str, call: tuple[Callable[..., _T], Any, Any]) -> TaskFuture[_T]:
        self.check_open()
        try:
            entry = self._new_entry(name, [self._caller.pickle(name, call)], is_chunk=False)
        except (AllotError, OSError) as error:
            return self.failed(error)
        with self._lock:
            self.check_open()
            self._expect_more()
            if entry.future.holds_job:
                self._keeper.hold_open()
            self._enqueue(entry)
            self._keeper.await_opening()
        return entry.future

    def add_chunk(self, name: str, calls: Sequence["PickledCall"]) -> TaskFuture[Any]:
        """It may keep the job open until `end_chunk`. It raises if it cannot travel.

        The calls that it hands back are still sent after a shutdown, unless that cancels.
        """
        entry = self._new_entry(name, calls, is_chunk=True)
        with self._lock:
            self._expect_more()
            if entry.future.holds_job:
                self._keeper.hold_open()
            self._enqueue(entry)
            is_unwanted = self._cancels_all
        if is_unwanted:
            entry.future.cancel()
        return entry.future

    def _expect_more(self) -> None:
        if not (self.closed or self._sealed or self._dropped):
            self._has_begun = self._keeper.may_grow = True
            self._keeper.keep_open()

    def rest(self) -> None:
        """Lets the job end with the calls so far. A later call opens it again."""
        if not self._inherited:
            with self._lock:
                self._keeper.may_grow = False
                self._keeper.close_unless(bool(self._unsent))

    def seal(self) -> None:
        self._sealed = True
        self.rest()

    @property
    def may_grow(self) -> bool:
        return self._keeper.may_grow

    def drop(self, *, has_failed: bool) -> None:
        """Its executor is gone, though a `map` may still add calls."""
        if has_failed and not self._inherited:
            self.break_off()
        self._dropped = True
        self.rest()

    def break_off(self) -> None:
        """An exception has kept the program from adding whatever calls it still had."""
        with self._lock:
            if self._has_begun and not (self.closed or self._sealed or self._inherited):
                self._keeper.fail()

    def close_at_exit(self, *, has_crashed: bool) -> None:
        if not self._inherited and not (self._unsent or self._keeper.holds):
            self._keeper.close_at_exit(has_crashed=has_crashed)

    def judge(self, outcome: "Outcome") -> "Outcome":
        """Call it once for each call, while that holds its job open. A refusal fails the job."""
        try:
            return self._judge.accept(outcome[0]), outcome[1]
        except AllotError as refusal:
            with self._lock:
                self._keeper.fail()
            return None, refusal

    def end_chunk(self, *, is_whole: bool) -> None:
        with self._lock:
            if not is_whole:
                self._keeper.fail()
            self._keeper.release()
            self._keeper.close_unless(bool(self._unsent))

    def failed(self, error: Exception) -> TaskFuture[Any]:
        """The future of a call that cannot be sent."""
        with self._lock:
            self._expect_more()
            self._keeper.fail()
        future: TaskFuture[Any] = TaskFuture(self._client)
        future.set_exception(error)
        return future

    def _new_entry(self, name: str, calls: Sequence["PickledCall"], *, is_chunk: bool) -> _Entry:
        packed, request = self._caller.pack(f"{self.job}:{next(self._numbers)}", name, calls)
        entry = _Entry(TaskFuture(self._client), packed, request, is_chunk)
        entry.future.has_generator = calls[0].head.has_generator
        # A chunk may hand calls back. No follower may start before a call has been judged.
        entry.future.holds_job = len(calls) > 1 or self._caller.may_mark(calls[0].head)
        entry.future.add_done_callback(lambda _: self._on_done(entry))
        return entry

    def close(self, *, wait: bool, cancel: bool) -> None:
        with self._lock:
            self.closed = True
            self._cancels_all |= cancel
            entries = list(self._open.values())
        for entry in reversed(entries) if cancel else ():
            entry.future.cancel()
        self.rest()
        with self._lock:
            # A future's callback runs on one of the threads, which cannot wait for itself.
            if wait and threading.current_thread() not in self._threads():
                self._lock.wait_for(lambda: not self._threads())

    def flush(self, timeout_s: float) -> bool:
        """Waits until the calls so far are sent. Their sender cannot wait, as in a callback."""
        if self._inherited or threading.current_thread() in self._sender.threads:
            return True
        deadline = time.monotonic() + timeout_s
        with self._lock:
            keys = list(self._unsent)
        while keys or self._keeper.is_behind:
            if keys and keys[-1] not in self._unsent:
                keys.pop()
            elif time.monotonic() >= deadline:
                return False
            else:
                time.sleep(_FLUSH_POLL_S)
        return True

    def leave_to_parent(self) -> None:
        """After a fork, the calls so far are still the parent's."""
        self._inherited = True

    def _threads(self) -> set[threading.Thread]:
        crews: list[Any] = [self._sender, self._keeper.crew, self._collector, self._fetchers]
        crews += self._waiter, *self._canceller.crews
        return {thread for crew in crews for thread in crew.threads}

    def _wants_none(self) -> bool:
        return self.closed and (self._cancels_all or not (self._open or self._keeper.holds))

    def check_open(self) -> None:
        if self.closed:
            raise RuntimeError("cannot schedule new futures after shutdown")
        if self._sealed:
            raise RuntimeError(
                f"job {self.job} was sealed, by seal() or by a task that follows it,"
                " and takes no more calls; use a new Executor"
            )

    def _enqueue(self, entry: _Entry) -> None:
        self._open[entry.key] = self._unsent[entry.key] = entry
        self._sender.wake()
        self._collector.wake()

    def _on_done(self, entry: _Entry) -> None:
        if entry.future.cancelled():
            # Without this, `wait` and `as_completed` do not count it as done.
            entry.future.set_running_or_notify_cancel()
        if not self._inherited:
            with self._lock:
                del self._open[entry.key]
                if entry.future.holds_job and not entry.is_chunk:
                    self._keeper.release()
                self._release(entry)

    def _release(self, entry: _Entry) -> None:
        """Ends what is left of a call whose future is done."""
        # A task may succeed before its cancel arrives, and then would not fail the job itself.
        may_succeed = entry.result is None or entry.result.state == "succeeded"
        if entry.id is None or (entry.future.cancelled() and may_succeed):
            self._keeper.fail()
        if entry.id is None and entry.may_be_stored:
            self._withdrawn.set()
            return
        self._unsent.pop(entry.key, None)
        self._to_fetch.pop(entry.key, None)
        self._keeper.close_unless(bool(self._unsent))
        if entry.id is not None and not entry.ended:
            self._canceller.add(entry.id, partial(self._caller.clean_up, entry.call))
        elif entry.future.cancelled() or entry.id is None:
            self._caller.clean_up(entry.call, entry.result.attempts if entry.result else 0)

    def _take_batch(self) -> list[_Entry]:
        # If the program died with chunks in a closed job, that would succeed without their rests.
        return [] if self._keeper.is_opening else list(islice(self._unsent.values(), _BATCH))

    def _send(self, batch: list[_Entry]) -> bool:
        """Returns False if the pool cannot take them all now."""
        self._withdrawn.clear()
        for entry in batch:
            try:
                if not entry.future.done():
                    self._caller.store_modules(entry.call, self._sends_by)
            except AllotError as error:
                if wait_out(self.job, error):
                    return False
                if not entry.may_be_stored:
                    self._refuse(entry, error)
        with self._lock:
            batch = [entry for entry in batch if entry.key in self._unsent]
            doubts = [entry.may_be_stored for entry in batch]
            for entry in batch:
                entry.may_be_stored = True
            self._withdrawn.clear()
            requests = [entry.to_send() for entry in batch]
        try:
            submissions = self._sends_by.submit(requests)
        except Exception as error:
            if wait_out(self.job, error):
                return False
            if len(batch) > 1:
                # Some of them may be stored, and only a resend of each can tell.
                return all(self._send([entry]) for entry in batch)
            # The error speaks only for the last try.
            self._refuse(batch[0], error, may_run=True)
            return True
        for entry, in_doubt, submission in zip(batch, doubts, submissions, strict=True):
            self._record(entry, in_doubt, submission)
        if self._withdrawn.is_set():
            return False
        errors = [each.error for each in submissions if each.error is not None]
        # Where all peers are slow, only a patient client gets through.
        is_stuck = sum(error.code == "unavailable" for error in errors) == len(batch)
        self._sends_by = self._patient_sender if is_stuck else self._hasty_sender
        return not any(wait_out(self.job, error) for error in errors)

    def _record(self, entry: _Entry, was_in_doubt: bool, submission: Submission) -> None:
        error = submission.error
        if error is not None and error.code not in TRANSIENT:
            # A stand-in is in conflict with its own call.
            self._refuse(entry, error, may_run=was_in_doubt and entry.future.done())
            return
        with self._lock:
            if submission.stored:
                entry.id = entry.future.task_id = submission.id
                del self._unsent[entry.key]
                self._keeper.close_unless(bool(self._unsent))
            elif submission.status == "refused":
                entry.may_be_stored = was_in_doubt
            if entry.key not in self._open:
                self._release(entry)
            elif entry.ended:
                self._fetch(entry)
            elif entry.id is not None and len(self._open) == 1:
                self._lone = {entry.key: entry.id}
                self._waiter.wake()

    def _refuse(self, entry: _Entry, error: Exception, *, may_run: bool = False) -> None:
        with self._lock:
            entry.may_be_stored = False
            self._release(entry)
            if may_run:
                self._canceller.add(entry.key, partial(self._caller.clean_up, entry.call))
        self._settle(entry, None, error)

    def _await_lone(self, task_id: str) -> None:
        """The feed has it too, but gives a page only every 10 ms or more."""
        try:
            task = self._hasty.task(task_id, _LONE_WAIT_S)
        except Exception:
            return
        if task.result is not None:
            self._on_result(task)

    def _collect(self, _: bool) -> None:
        try:
            page = self._client.results(self._lane, self._cursor, _POLL_S, job=self.job)
        except Exception as error:
            if not wait_out(self.job, error):
                self._cursor = None
                self._audit()
                time.sleep(_POLL_S)
            return
        for task in page.tasks:
            self._on_result(task)
        self._cursor = page.next
        if not page.tasks and not page.more and time.monotonic() >= self._audit_at:
            self._audit()

    def _audit(self) -> None:
        """The feed does not mention a task that has expired, so each must be accounted for."""
        self._audit_at = time.monotonic() + _AUDIT_PERIOD_S
        with self._lock:
            stored = {each.id: each for each in self._open.values() if each.id and not each.ended}
        # These two only spare a look at each task.
        with suppress(Exception):
            if len(stored) <= sum(
                part.unfinished for part in self._hasty.jobs(self._lane, self.job)
            ):
                return
            for task in self._hasty.tasks(self._lane, job=self.job, state=("waiting", "running")):
                stored.pop(task.id, None)
        for task_id, entry in stored.items():
            try:
                task = self._client.task(task_id)
            except Exception as error:
                if wait_out(self.job, error):
                    return
                self._settle(entry, None, error)
            else:
                if task.result is not None:
                    self._on_result(task)

    def _on_result(self, task: Task) -> None:
        with self._lock:
            entry = self._open.get(str(task.key))
            if entry is None or entry.ended:
                return
            entry.result = task
            if not entry.ended:
                return
            if not self._caller.is_at_hand(task):
                # A peer that does not answer must not hold up the other calls.
                self._fetch(entry)
                return
        self._finish(entry)

    def _fetch(self, entry: _Entry) -> None:
        self._to_fetch[entry.key] = entry
        self._fetchers.wake()

    def _finish(self, entry: _Entry) -> None:
        task = entry.result
        assert task is not None
        reason = task.result.reason if task.result else None
        if task.state == "cancelled" and reason and reason.startswith(_FOR_ANOTHER_JOB):
            self._caller.clean_up(entry.call, 0)
            self._settle(entry, None, AllotError("task_failed", f"task {task.id}: {reason}"))
            return
        if task.state == "cancelled":
            with self._settling, suppress(BaseException):
                entry.future.cancel()
            return
        try:
            outcome = self._caller.outcome(entry.call, task)
            value, error = (outcome, None) if entry.is_chunk else self.judge(outcome.each[0])
        except BaseException as failure:
            if isinstance(failure, AllotError) and self._tries_again(entry, failure):
                return
            value, error = None, failure
        self._caller.clean_up(entry.call, task.attempts)
        self._settle(entry, value, error)

    def _tries_again(self, entry: _Entry, failure: AllotError) -> bool:
        if wait_out(self.job, failure):
            with self._lock:
                if entry.key in self._open:
                    self._fetch(entry)
            return True
        # A peer that dies just after a call takes a large outcome with it.
        if failure.code != "output_lost" or entry.request.at_most_once:
            return False
        with self._lock:
            if entry.reruns == _MAX_RERUNS:
                return False
            if self._open.pop(entry.key, None):
                entry.reruns += 1
                entry.request = replace(entry.request, key=f"{entry.call.key}.{entry.reruns}")
                entry.id = entry.future.task_id = entry.result = None
                entry.may_be_stored = False
                self._enqueue(entry)
            return True

    def _settle(self, entry: _Entry, value: Any, error: BaseException | None) -> None:
        # It may be cancelled by now, and nothing that a callback raises may end the thread.
        with self._settling, suppress(BaseException):
            if error is None:
                entry.future.set_result(value)
            else:
                entry.future.set_exception(error)
