"""A job may take several requests, and nothing is to start after it before the last."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import replace

from allot._last_tasks import LastTasks
from allot.model import TaskRequest

_Placed = tuple[int, TaskRequest]
_Part = tuple[str, str | None]
_Earlier = Callable[[str, str], set[str]]

# A stream holds back up to twice as many tasks.
_WINDOW = 100_000


def with_job_sizes(
    tasks: Iterable[TaskRequest],
    earlier: _Earlier = lambda _lane, _job: set(),
    lasts: LastTasks | None = None,
) -> Iterator[_Placed]:
    """The tasks in the order to send them, each with its place among those given.

    `earlier` gives the keys that a lane's job has already.
    """
    if isinstance(tasks, Collection):
        return _counted(tasks, earlier, lasts)
    return _streamed(tasks, earlier, lasts)


def _counted(
    tasks: Collection[TaskRequest], earlier: _Earlier, lasts: LastTasks | None
) -> Iterator[_Placed]:
    unsized = dict.fromkeys((t.lane, t.job) for t in tasks if t.job and t.job_size is None)
    members: set[tuple[str, str, str | int]] = {
        (lane, job, key) for lane, job in unsized for key in earlier(lane, job)
    }
    last_new_keys: dict[_Part, str] = {}
    for place, task in enumerate(tasks):
        if task.job:
            is_new = (task.lane, task.job, task.key or place) not in members
            if is_new and task.key:
                last_new_keys[task.lane, task.job] = task.key
            if is_new and lasts and task.job_size is None:
                lasts.add(place, task)
            members.add((task.lane, task.job, task.key or place))
    sizes = Counter((lane, job) for lane, job, _ in members)
    lanes = Counter(job for _, job in sizes)
    for place, task in enumerate(tasks):
        part = task.lane, task.job or ""
        yield place, _sized(task, sizes[part], lanes[part[1]], last_new_keys.get(part))


def _streamed(
    tasks: Iterable[TaskRequest], earlier: _Earlier, lasts: LastTasks | None
) -> Iterator[_Placed]:
    stream = _Stream(earlier, lasts)
    for place, task in enumerate(tasks):
        yield from stream.add(place, task)
        if (place + 1) % _WINDOW == 0 and stream.held() >= _WINDOW:
            yield from stream.end_jobs(before=place + 1 - _WINDOW)
    yield from stream.end_jobs(before=math.inf)


class _Stream:
    """Holds back each job's latest task, so the pool is one short of the size until the end."""

    def __init__(self, earlier: _Earlier, lasts: LastTasks | None) -> None:
        self._lasts = lasts
        self._earlier = earlier
        self._sent_whole: set[str | None] = set()
        self._members: defaultdict[_Part, set[str | int]] = defaultdict(set)
        self._lanes: defaultdict[str | None, set[str]] = defaultdict(set)
        self._latest: dict[_Part, list[_Placed]] = {}
        self._last_new_keys: dict[_Part, str] = {}
        self._followers: list[_Placed] = []
        # The place of each job's latest task, while more may come.
        self._open: dict[str | None, int] = {}

    def held(self) -> int:
        return len(self._latest) + len(self._followers)

    def add(self, place: int, task: TaskRequest) -> Iterator[_Placed]:
        part = task.lane, task.job
        member = task.key or place
        if task.job and task.job_size is None and part not in self._members:
            self._members[part].update(self._earlier(task.lane, task.job))
        is_new = bool(task.job) and task.job_size is None and member not in self._members[part]
        if is_new and task.job in self._sent_whole:
            raise ValueError(
                f"tasks[{place}]: job {task.job!r} was sent as whole, since the generator gave it"
                f" no task among {_WINDOW:,} of other jobs; pass a list, or give job_size"
            )
        if task.job:
            self._lanes[task.job].add(task.lane)
        if task.job and task.job_size is None and task.job not in self._sent_whole:
            self._open[task.job] = place
        if is_new:
            self._members[part].add(member)
            if task.key:
                self._last_new_keys[part] = task.key
            if self._lasts:
                self._lasts.add(place, task)
            yield from self._sized(self._latest.pop(part, ()))
        latest = self._latest.get(part)
        if self._follows_open_job(task):
            # It cannot start before the end, and the pool may not know yet of what it waits for.
            self._followers.append((place, task))
        elif is_new or (task.key and latest and latest[0][1].key == task.key):
            self._latest.setdefault(part, []).append((place, task))
        elif not latest and task.job in self._open:
            # Even a resend is held, by which its lane hears of those that the job gains later.
            self._latest.setdefault(part, []).append((place, task))
        else:
            yield from self._sized([(place, task)])

    def end_jobs(self, before: float) -> Iterator[_Placed]:
        """An endless stream can be sent only by taking the jobs that it has left to be whole."""
        self._sent_whole.update(job for job, place in self._open.items() if place < before)
        self._open = {job: place for job, place in self._open.items() if place >= before}
        followers, self._followers = self._followers, []
        due: list[_Placed] = []
        for placed in followers:
            waits = self._follows_open_job(placed[1]) or placed[1].job in self._open
            (self._followers if waits else due).append(placed)
        for part in [part for part in self._latest if part[1] not in self._open]:
            due += self._latest.pop(part)
        return self._sized(sorted(due, key=lambda placed: placed[0]))

    def _follows_open_job(self, task: TaskRequest) -> bool:
        return any(job in self._open for job in task.after or ())

    def _sized(self, some: Iterable[_Placed]) -> Iterator[_Placed]:
        for place, task in some:
            part = task.lane, task.job
            size, lanes = len(self._members.get(part, ())), len(self._lanes.get(task.job, ()))
            yield place, _sized(task, size, lanes, self._last_new_keys.get(part))


def _sized(task: TaskRequest, size: int, lanes: int, last_key: str | None) -> TaskRequest:
    if lanes > 1 and task.job_lanes is None:
        task = replace(task, job_lanes=lanes)
    if size <= 1 or task.job_size is not None:
        return task
    # A key that this client makes up may yet be replaced.
    last_key = task.job_last_key or (last_key if task.key else None)
    return replace(task, job_size=size, job_last_key=last_key)
