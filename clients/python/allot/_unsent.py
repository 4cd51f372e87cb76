"""Calls that this program's executors have yet to send, of which the pool cannot know."""

import weakref
from collections.abc import Iterable
from typing import Protocol


class Sender(Protocol):
    def flush(self, timeout_s: float) -> bool: ...

    def seal(self) -> None: ...

    def rest(self) -> None: ...

    def leave_to_parent(self) -> None: ...

    def close_at_exit(self, *, has_crashed: bool) -> None: ...


by_job: weakref.WeakValueDictionary[str, Sender] = weakref.WeakValueDictionary()


def wait_for(jobs: Iterable[str], timeout_s: float) -> bool:
    """Seals these jobs. Returns whether the pool has all their calls, so that a task may follow."""
    senders = [sender for job in jobs if (sender := by_job.get(job))]
    for sender in senders:
        sender.seal()
    return all(sender.flush(timeout_s) for sender in senders)


def let_end(job: str) -> None:
    """A program that waits for its own executor's job means the calls so far."""
    if sender := by_job.get(job):
        sender.rest()
