"""Tells the pool what an executor's job lacks, so that nothing follows it too early."""

import logging
import secrets
import threading
import time
from collections.abc import Callable

from allot._canceller import wait_out
from allot._crew import Crew
from allot.client import Client

# A program must be able to queue calls, and to cancel them, while the pool is away.
_OPENING_WAIT_S = 1.0
_FAILED_AT_EXIT = (
    "job %s fails, as its program ended by an exception before shutdown() or seal();"
    " only sys.exit(0) and exit(0) count as a success"
)
_log = logging.getLogger("allot")


class JobKeeper:
    """Call it under `lock`. `is_hurried` says that no part is worth outwaiting an outage."""

    def __init__(
        self,
        client: Client,
        lane: str,
        job: str,
        lock: threading.Condition,
        is_hurried: Callable[[], bool],
        on_open: Callable[[], None],
    ) -> None:
        self._client = client
        self._lane = lane
        self._job = job
        self._is_hurried = is_hurried
        self._lock = lock
        self._on_open = on_open
        self._has_failed = False
        self._must_abandon = False
        self._wants_open = False
        self._open_part: str | None = None
        self._asked_at = 0.0
        self.holds = 0
        # While the program may add calls, as it may be cut off from the pool when it does.
        self.may_grow = False
        self.crew = Crew(lock, self._next_step, lambda step: step())

    @property
    def is_behind(self) -> bool:
        """Whether the pool may take the job for whole, though it is not."""
        return self._may_abandon or self.is_opening

    @property
    def _may_abandon(self) -> bool:
        """That ends the job, so it waits for the last call. The open part bars a success."""
        return self._must_abandon and not self._wants_open

    @property
    def is_opening(self) -> bool:
        return self._wants_open and self._open_part is None

    def fail(self) -> None:
        """The pool will never have one of the calls, so the job must not succeed."""
        if not self._has_failed:
            self._has_failed = self._must_abandon = True
            self.crew.wake()

    def hold_open(self) -> None:
        self.holds += 1
        self.keep_open()

    def await_opening(self) -> None:
        """After this, a follower waits for the unsent calls, whoever sends it."""
        left_s = self._asked_at + _OPENING_WAIT_S - time.monotonic()
        self._lock.wait_for(lambda: not self.is_opening, left_s)

    def keep_open(self) -> None:
        if not self._wants_open:
            self._wants_open, self._asked_at = True, time.monotonic()
            self.crew.wake()

    def release(self) -> None:
        self.holds -= 1

    def close_unless(self, has_unsent_tasks: bool) -> None:
        if self._wants_open and not (self.may_grow or self.holds or has_unsent_tasks):
            self._wants_open = False
            self.crew.wake()

    def close_at_exit(self, *, has_crashed: bool) -> None:
        """Its threads have ended, and no new one can start. An outage leaves the job open."""
        if part := self._open_part:
            self._wants_open, self._open_part = False, None
            self._is_hurried = lambda: True
            if has_crashed:
                _log.warning(_FAILED_AT_EXIT, self._job)
            is_whole = not (has_crashed or self._must_abandon)
            if is_whole or self._insist("failed", self._ask_to_abandon, self._is_hurried):
                self._declare(part, last=True)

    def _next_step(self) -> Callable[[], None] | None:
        if self._may_abandon:
            return self._abandon
        if self._wants_open:
            return None if self._open_part else self._open
        part, self._open_part = self._open_part, None
        return (lambda: self._declare(part, last=True)) if part else None

    def _abandon(self) -> None:
        """Like a cancel, it outwaits any outage, as the job would else succeed without a call."""
        self._insist("failed", self._ask_to_abandon, lambda: False)
        self._must_abandon = False

    def _ask_to_abandon(self) -> None:
        self._client._abandon_job(self._lane, self._job)

    def _open(self) -> None:
        self._declare(part := secrets.token_hex(8), last=False)
        with self._lock:
            self._open_part = part
            self._on_open()
            self._lock.notify_all()

    def _declare(self, part: str, *, last: bool) -> None:
        verb = "closed" if last else "kept open"
        self._insist(
            verb,
            lambda: self._client._declare_part(self._lane, self._job, part, last=last),
            self._is_hurried,
        )

    def _insist(
        self, verb: str, request: Callable[[], None], is_hurried: Callable[[], bool]
    ) -> bool:
        while True:
            try:
                request()
            except Exception as error:
                if is_hurried() or not wait_out(self._job, error):
                    _log.warning("job %s could not be %s: %s", self._job, verb, error)
                    return False
            else:
                return True
