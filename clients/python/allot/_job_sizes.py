"""A job may take several requests, and nothing is to start after it before the last."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import replace

from allot.model import TaskRequest

_Placed = tuple[int, TaskRequest]


def with_job_sizes(tasks: Iterable[TaskRequest]) -> Iterator[_Placed]:
    """The tasks in the order to send them, each with its place among those given."""
    return _counted(tasks) if isinstance(tasks, Collection) else _streamed(tasks)


def _counted(tasks: Collection[TaskRequest]) -> Iterator[_Placed]:
    members = {(t.lane, t.job, t.key or place) for place, t in enumerate(tasks) if t.job}
    sizes = Counter((lane, job) for lane, job, _ in members)
    lanes = Counter(job for _, job in sizes)
    for place, task in enumerate(tasks):
        yield place, _sized(task, sizes[task.lane, task.job or ""], lanes[task.job or ""])


def _streamed(tasks: Iterable[TaskRequest]) -> Iterator[_Placed]:
    """Holds back each job's latest task, so the pool is one short of the size until the end."""
    members: defaultdict[tuple[str, str | None], set[str | int]] = defaultdict(set)
    latest: dict[tuple[str, str | None], list[_Placed]] = {}
    lanes: defaultdict[str | None, set[str]] = defaultdict(set)
    open_jobs: set[str] = set()
    followers: list[_Placed] = []

    def sized(some: Iterable[_Placed]) -> Iterator[_Placed]:
        for place, task in some:
            size = len(members.get((task.lane, task.job), ()))
            yield place, _sized(task, size, len(lanes.get(task.job, ())))

    for place, task in enumerate(tasks):
        job = task.lane, task.job
        if task.job:
            lanes[task.job].add(task.lane)
        member = task.key or place
        unsized = bool(task.job) and task.job_size is None
        is_new = unsized and member not in members[job]
        if is_new:
            members[job].add(member)
            open_jobs.add(task.job or "")
            yield from sized(latest.pop(job, ()))
        if open_jobs.intersection(task.after or ()):
            # It cannot start before the end, and the pool may not know yet of what it waits for.
            followers.append((place, task))
        elif is_new or (task.key and job in latest and latest[job][0][1].key == task.key):
            latest.setdefault(job, []).append((place, task))
        else:
            yield from sized([(place, task)])
    held = followers + [placed for repeats in latest.values() for placed in repeats]
    yield from sized(sorted(held, key=lambda placed: placed[0]))


def _sized(task: TaskRequest, size: int, lanes: int) -> TaskRequest:
    if lanes > 1 and task.job_lanes is None:
        task = replace(task, job_lanes=lanes)
    return replace(task, job_size=size) if size > 1 and task.job_size is None else task
