"""The parts that keep a job open while a call sends it in several requests."""

import hashlib
import json
import os
import re
import secrets
import threading
from array import array
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import ExitStack

from allot import _senders
from allot._owed_keys import OwedKeys, content_of
from allot.model import Json, TaskRequest

# Such a key may be drawn again, in a form that names the first.
MADE_UP = "auto-"
# As either client or a peer makes it. A user's own key may begin alike.
MADE_UP_KEY = re.compile(MADE_UP + r"([0-9a-f-]{32,36}(-again-.{8})?|.+-[0-9a-f]{16}(-\d+)?)")
# A generator is taken to be done with a job that had none of this many tasks.
_WINDOW = 100_000
# The digest of its keys so far, and the mark of a generator that may give more.
_NAME = re.compile(r"([0-9a-f]+)(?:/.*|-(\w+\.\d{1,9}\.\w+))")

_Placed = tuple[int, TaskRequest]
_Owed = dict[str, Counter[str | int]]


class Part:
    """What one call has yet to send of the jobs of one name, by lane."""

    def __init__(self, job: str, *, generator: str | None = None) -> None:
        """`generator` is the mark of the call, if it reads one."""
        self.job = job
        self.growing = generator is not None
        self._generator = generator
        self.owed: _Owed = defaultdict(Counter)
        self.name: str | None = None
        self.latest: tuple[int, str, str | int] | None = None
        self._digest: int | None = 0
        # By lane, the digest of the owed keys, once a request has needed it.
        self._owed_digests: dict[str, int] = {}
        # A generator's part is named after its keys so far. These are all that it could have had.
        self._stages = array("Q")
        self._replaced: list[str] = []

    def add(self, place: int, task: TaskRequest) -> None:
        identity = _identity(task)
        self.owed[task.lane][identity] += 1
        if isinstance(identity, int):
            self._digest = None
        elif self._digest is not None:
            text = json.dumps([task.lane, identity]).encode()
            self._digest += int.from_bytes(hashlib.blake2b(text, digest_size=8).digest(), "big")
            self._digest %= 1 << 64
            if self.growing:
                self._stages.append(self._digest)
        self.latest = place, task.lane, identity

    def owe_latest(self) -> int:
        """Counts its latest task as unsent, and returns that task's place."""
        assert self.latest is not None
        place, lane, identity = self.latest
        self.owed[lane][identity] += 1
        return place

    def declare(self, sent: _Owed) -> list[Json]:
        """For a request that has these of its tasks. One that has them all needs no part."""
        left = {
            lane: owed.total() - (sent.get(lane, Counter()) & owed).total()
            for lane, owed in self.owed.items()
        }
        last = not self.growing and not any(left.values())
        if self.name is None and last:
            return []
        # Closing X/n closes every X/*, so a program that repeats its call ends the job.
        name, stem = self.name, "" if self._digest is None else f"{self._digest:x}/"
        if self.growing and self._generator and stem:
            name = f"{stem[:-1]}-{self._generator}"
        elif name is None or _stem(name) != stem or "-" in name:
            name = stem + secrets.token_hex(8)
        if self.name and self.name != name:
            self._replaced.append(self.name)
        self.name = name
        return [
            {"lane": lane, "job": self.job, "part": self.name, "last": last}
            | ({} if self.growing else self._rest(lane, count, sent))
            for lane, count in left.items()
        ] + [
            {"lane": lane, "job": self.job, "part": name, "last": True}
            for name in self._replaced
            for lane in left
        ]

    def _rest(self, lane: str, count: int, sent: _Owed) -> Json:
        """With the digest, the pool closes the part if another client sends the rest."""
        if self._digest is None or not count:
            return {"remaining": count}
        owed = self.owed[lane]
        if lane not in self._owed_digests:
            self._owed_digests[lane] = sum(map(_digest_of, owed))
        leaving = (key for key, n in sent.get(lane, Counter()).items() if n >= owed[key] > 0)
        digest = self._owed_digests[lane] - sum(map(_digest_of, leaving))
        return {"remaining": count, "remaining_digest": (digest + 2**63) % 2**64 - 2**63}

    def settle(self, answered: _Owed) -> None:
        self._replaced.clear()
        for lane in answered.keys() & self.owed.keys():
            owed = self.owed[lane]
            for identity, count in (answered[lane] & owed).items():
                owed[identity] -= count
                if not owed[identity]:
                    del owed[identity]
                    if lane in self._owed_digests:
                        self._owed_digests[lane] -= _digest_of(identity)

    def stop(self) -> list[Json]:
        """Says that its generator has raised, so that a repeat from anywhere may close it."""
        self._generator = None
        return self.declare({}) if self.name and self._digest is not None else []

    def passed(self, names: Iterable[str]) -> dict[str, bool]:
        """Those with whose keys this generator began, and whether each can get no more."""
        stages = {f"{stage:x}" for stage in self._stages}
        return {
            name: match[2] is None or _senders.has_stopped(match[2])
            for name in names
            if (match := _NAME.fullmatch(name)) and match[1] in stages
        }

    def holds(self, other: "Part") -> bool:
        return all(owed <= self.owed.get(lane, Counter()) for lane, owed in other.owed.items())


class Unclosed(dict[str, list[Part]]):
    """By job, the parts that a client has left open. Calls that go on with one take turns."""

    def __init__(self) -> None:
        super().__init__()
        self.owed_keys = OwedKeys()
        self._turns: dict[int, threading.RLock] = {}

    @property
    def turn(self) -> "threading.RLock":
        """Each process has its own, as a fork can inherit a lock that is held."""
        return self._turns.setdefault(os.getpid(), threading.RLock())


class Parts:
    """Those of one call."""

    def __init__(self, unclosed: Unclosed) -> None:
        self._unclosed = unclosed
        self.owed_keys = unclosed.owed_keys
        self._turn = ExitStack()
        self._taken_up: dict[str, list[Part]] = {}
        self._just_named: list[Part] = []
        self._mark = ""
        self._by_job: dict[str, list[Part]] = {}
        self._growing: dict[str, Part] = {}
        self._generated: dict[str, Part] = {}
        self._ended: list[Part] = []

    def expect(self, tasks: Iterable[TaskRequest]) -> None:
        """Takes all of a call's tasks, before any is sent."""
        own: dict[str, Part] = {}
        for place, task in enumerate(tasks):
            if task.job and task.job_size is None:
                if task.job not in own:
                    own[task.job] = Part(task.job)
                own[task.job].add(place, task)
        for job, part in own.items():
            held = any(earlier.holds(part) for earlier in self._take_up(job))
            self._by_job[job] = [] if held else [part]

    def _take_up(self, job: str) -> list[Part]:
        if job not in self._unclosed:
            return []
        self._turn.enter_context(self._unclosed.turn)
        # Its name stays, so that other threads know to wait.
        self._taken_up[job], self._unclosed[job] = self._unclosed.get(job, []), []
        return self._taken_up[job]

    def _put_back(self) -> None:
        while self._taken_up:
            job, parts = self._taken_up.popitem()
            self._keep_open(job, parts)
            if not self._unclosed.get(job):
                self._unclosed.pop(job, None)
        self._turn.close()

    def _keep_open(self, job: str, parts: list[Part]) -> None:
        for part in parts:
            if part.name and not part.growing and any(part.owed.values()):
                self._unclosed.setdefault(job, []).append(part)

    def stream(self, tasks: Iterable[TaskRequest]) -> Iterator[_Placed]:
        """A generator's tasks in the order to send them, each with its place among those given."""
        self._mark = _senders.begin()
        # These cannot start before their jobs end, and could fill the lane until then.
        followers: list[_Placed] = []
        for place, task in enumerate(tasks):
            if task.job and task.job_size is None:
                self._growing_part(place, task.job).add(place, task)
            if self._follows_growing_job(task):
                followers.append((place, task))
            else:
                yield place, task
            if (place + 1) % _WINDOW == 0 and len(self._growing) + len(followers) >= _WINDOW:
                self._end_jobs(before=place + 1 - _WINDOW)
                held, followers = followers, []
                for placed in held:
                    if self._follows_growing_job(placed[1]) or placed[1].job in self._growing:
                        followers.append(placed)
                    else:
                        yield placed
        self._end_jobs(before=float("inf"))
        yield from followers

    def _growing_part(self, place: int, job: str) -> Part:
        if job not in self._growing:
            if job in self._by_job:
                raise ValueError(
                    f"tasks[{place}]: job {job!r} was sent as whole, since the generator gave it"
                    f" no task among {_WINDOW:,} of other jobs; pass a list, or give job_size"
                )
            self._growing[job] = self._generated[job] = Part(job, generator=self._mark)
            self._by_job[job] = [self._growing[job]]
        return self._growing[job]

    def _follows_growing_job(self, task: TaskRequest) -> bool:
        return any(job in self._growing for job in task.awaited_jobs)

    def _end_jobs(self, before: float) -> None:
        for job, part in list(self._growing.items()):
            if part.latest and part.latest[0] < before:
                del self._growing[job]
                part.growing = False
                if part.name and not any(part.owed.values()):
                    self._ended.append(part)

    def take_ended(self, most: int) -> list[Part]:
        """Open parts that no further task will close, as their generator ended without one."""
        ended, self._ended = self._ended[:most], self._ended[most:]
        return ended

    def declare(self, tasks: Collection[TaskRequest]) -> list[Json]:
        """The `parts` of a request that has these tasks."""
        # A generator has the turn only for a request, as it may wait for a thread that needs it.
        for job in self._generated.keys() & {task.job for task in tasks}:
            self._take_up(job)
        named = list(self._of(tasks))
        self._just_named = [part for part, _ in named if part.name is None]
        return [entry for part, sent in named for entry in part.declare(sent)]

    def withdraw(self) -> None:
        """The pool has taken the latest request back, with the parts that it would have opened."""
        for part in self._just_named:
            part.name = None

    def settle(self, answered: Iterable[TaskRequest]) -> None:
        for part, sent in self._of(answered):
            part.settle(sent)
        if self._generated:
            self._put_back()

    def of_generator(self, repeated: set[str]) -> dict[str, Part]:
        """Those that may have passed an earlier one, which need not have stored anything."""
        return {
            job: part
            for job, part in self._generated.items()
            if job in repeated or _NAME.fullmatch(part.name or "")
        }

    def stop(self) -> list[Json]:
        return [entry for part in self._growing.values() for entry in part.stop()]

    def leave(self) -> None:
        """A later call of this client closes each part that is still open, by sending the rest."""
        _senders.end(self._mark)
        for job, parts in self._by_job.items():
            self._keep_open(job, parts)
        self._put_back()

    def _of(self, tasks: Iterable[TaskRequest]) -> Iterator[tuple[Part, _Owed]]:
        by_job: dict[str, _Owed] = defaultdict(lambda: defaultdict(Counter))
        for task in tasks:
            if task.job in self._by_job:
                by_job[task.job][task.lane][_identity(task)] += 1
        for job, sent in by_job.items():
            for part in *self._taken_up.get(job, ()), *self._by_job[job]:
                # A job of the same name in another lane is another job.
                if not sent.keys().isdisjoint(part.owed):
                    yield part, sent


def _digest_of(key: str | int) -> int:
    return int.from_bytes(hashlib.sha256(str(key).encode(errors="replace")).digest()[:8], "big")


def _stem(name: str) -> str:
    return name[: name.rfind("/") + 1]


def _identity(task: TaskRequest) -> str | int:
    if task.key is not None and not MADE_UP_KEY.fullmatch(task.key):
        return task.key
    return content_of(task)
