"""The parts that keep a job open while a call sends it in several requests."""

import hashlib
import json
import secrets
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from allot.model import Json, TaskRequest

# The pool knows a task that has such a key by its content, so the key may be drawn again.
MADE_UP = "auto-"
# A generator is taken to be done with a job that had none of this many tasks.
_WINDOW = 100_000

_Placed = tuple[int, TaskRequest]
_Owed = dict[str, Counter[str | int]]


class Part:
    """What one call has yet to send of the jobs of one name, by lane."""

    def __init__(self, job: str, *, growing: bool) -> None:
        self.job = job
        self.growing = growing
        self.owed: _Owed = defaultdict(Counter)
        self.name: str | None = None
        self.latest: tuple[int, str, str | int] | None = None
        self._digest: int | None = 0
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
        stem = "" if self._digest is None else f"{self._digest:x}/"
        if self.name is None or _stem(self.name) != stem:
            self._replaced += [self.name] if self.name else []
            self.name = stem + secrets.token_hex(8)
        return [
            {"lane": lane, "job": self.job, "part": self.name, "last": last}
            | ({} if self.growing else {"remaining": count})
            for lane, count in left.items()
        ] + [
            {"lane": lane, "job": self.job, "part": name, "last": True}
            for name in self._replaced
            for lane in left
        ]

    def settle(self, answered: _Owed) -> None:
        self._replaced.clear()
        for lane in answered.keys() & self.owed.keys():
            owed = self.owed[lane]
            for identity, count in answered[lane].items():
                owed[identity] -= count
                if owed[identity] <= 0:
                    del owed[identity]

    def passed(self, names: Iterable[str]) -> list[str]:
        """Those of generators that stopped at keys with which this one began."""
        stems = {f"{stage:x}/" for stage in self._stages}
        return [name for name in names if _stem(name) in stems]

    def holds(self, other: "Part") -> bool:
        return all(owed <= self.owed.get(lane, Counter()) for lane, owed in other.owed.items())


class Parts:
    """Those of one call. `unclosed` has the parts that the client's earlier calls left open."""

    def __init__(self, unclosed: dict[str, list[Part]]) -> None:
        self._unclosed = unclosed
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
                    own[task.job] = Part(task.job, growing=False)
                own[task.job].add(place, task)
        for job, part in own.items():
            parts = self._by_job[job] = self._unclosed.pop(job, [])
            if not any(earlier.holds(part) for earlier in parts):
                parts.append(part)

    def stream(self, tasks: Iterable[TaskRequest]) -> Iterator[_Placed]:
        """A generator's tasks in the order to send them, each with its place among those given."""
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
            self._growing[job] = self._generated[job] = Part(job, growing=True)
            self._by_job[job] = [*self._unclosed.pop(job, []), self._growing[job]]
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

    def declare(self, tasks: Iterable[TaskRequest]) -> list[Json]:
        """The `parts` of a request that has these tasks."""
        return [entry for part, sent in self._of(tasks) for entry in part.declare(sent)]

    def settle(self, answered: Iterable[TaskRequest]) -> None:
        for part, sent in self._of(answered):
            part.settle(sent)

    def of_generator(self, jobs: Iterable[str]) -> dict[str, Part]:
        return {job: self._generated[job] for job in jobs if job in self._generated}

    def leave(self) -> None:
        """A later call of this client closes each part that is still open, by sending the rest."""
        for job, parts in self._by_job.items():
            for part in parts:
                if part.name and not part.growing and any(part.owed.values()):
                    self._unclosed.setdefault(job, []).append(part)

    def _of(self, tasks: Iterable[TaskRequest]) -> Iterator[tuple[Part, _Owed]]:
        by_job: dict[str, _Owed] = defaultdict(lambda: defaultdict(Counter))
        for task in tasks:
            if task.job in self._by_job:
                by_job[task.job][task.lane][_identity(task)] += 1
        return ((part, sent) for job, sent in by_job.items() for part in self._by_job[job])


def _stem(name: str) -> str:
    return name[: name.rfind("/") + 1]


def _identity(task: TaskRequest) -> str | int:
    if task.key is not None and not task.key.startswith(MADE_UP):
        return task.key
    return hash(json.dumps(task.to_json() | {"key": None}, sort_keys=True))
