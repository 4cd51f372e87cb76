"""Threads that live only while they have work."""

import threading
from collections.abc import Callable
from typing import Generic, TypeVar

_Work = TypeVar("_Work")


class Crew(Generic[_Work]):
    """`take` gives the next work, or something false. It runs under `lock`, and `do` outside it.

    The threads are no daemons. So a program waits for its calls before it exits, as with the
    standard executors, and an executor that is dropped leaves nothing behind.
    """

    def __init__(
        self,
        lock: threading.Condition,
        take: Callable[[], _Work | None],
        do: Callable[[_Work], object],
        most: int = 1,
    ) -> None:
        self._lock = lock
        self._take = take
        self._do = do
        self._most = most
        self.threads: set[threading.Thread] = set()

    def wake(self) -> None:
        """Call it under the lock, for each piece of new work."""
        if len(self.threads) < self._most:
            thread = threading.Thread(target=self._run, name="allot-executor", daemon=False)
            thread.start()
            self.threads.add(thread)

    def _run(self) -> None:
        while True:
            with self._lock:
                if not (work := self._take()):
                    self.threads.discard(threading.current_thread())
                    self._lock.notify_all()
                    return
            self._do(work)


def first_of(queue: dict[str, _Work]) -> _Work | None:
    return queue.pop(next(iter(queue))) if queue else None
