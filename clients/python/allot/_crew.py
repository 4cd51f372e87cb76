"""Threads that live only while they have work."""

import threading
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

_Work = TypeVar("_Work")

# Its `crews` are those that the current thread works for, in turn.
_member = threading.local()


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
            try:
                thread.start()
            except RuntimeError:
                # Python 3.12 before 3.12.3 starts no thread once the main one has ended.
                if self.threads:
                    return
                if not hasattr(_member, "crews"):
                    raise
                thread = threading.current_thread()
                _member.crews.append(self)
            self.threads.add(thread)

    def _run(self) -> None:
        crews = _member.crews = deque([self])
        while crews:
            if (crew := crews.popleft())._work_once():
                crews.append(crew)

    def _work_once(self) -> bool:
        with self._lock:
            if not (work := self._take()):
                self.threads.discard(threading.current_thread())
                self._lock.notify_all()
                return False
        self._do(work)
        return True


def first_of(queue: dict[str, _Work]) -> _Work | None:
    return queue.pop(next(iter(queue))) if queue else None
