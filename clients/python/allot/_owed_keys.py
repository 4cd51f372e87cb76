"""The made-up keys of tasks that a client's calls have left unstored."""

import json
import os
import secrets
import threading

from allot.model import TaskRequest

_AGAIN = "-again-"
# Bounds the memory of a program that drops what is refused.
_MAX_CONTENTS = 100_000


def again(key: str) -> str:
    """Another key for the same task, which may pick another shard."""
    return _first(key) + _AGAIN + secrets.token_hex(4)


def content_of(task: TaskRequest) -> int:
    return hash(json.dumps(task.to_json() | {"key": None}, sort_keys=True))


class OwedKeys:
    """A job may lack each until a key names it, so the same task gets such a key if it has none."""

    def __init__(self) -> None:
        self._by_content: dict[int, dict[str, None]] = {}
        self._locks: dict[int, threading.RLock] = {}

    @property
    def _lock(self) -> "threading.RLock":
        """Each process has its own, as a fork can inherit a lock that is held."""
        return self._locks.setdefault(os.getpid(), threading.RLock())

    def take(self, task: TaskRequest) -> str | None:
        """A key for a task that has none, or None if no such task is owed."""
        if not (task.job and self._by_content):
            return None
        with self._lock:
            for key in self._by_content.get(content_of(task), ()):
                self.forget(task, key)
                return again(key)
        return None

    def remember(self, task: TaskRequest, key: str) -> None:
        if task.job:
            with self._lock:
                self._by_content.setdefault(content_of(task), {})[_first(key)] = None
                if len(self._by_content) > _MAX_CONTENTS:
                    del self._by_content[next(iter(self._by_content))]

    def forget(self, task: TaskRequest, key: str) -> None:
        if task.job and self._by_content:
            content = content_of(task)
            with self._lock:
                keys = self._by_content.get(content, {})
                keys.pop(_first(key), None)
                if not keys:
                    self._by_content.pop(content, None)


def _first(key: str) -> str:
    return key.partition(_AGAIN)[0]
