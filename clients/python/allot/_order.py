"""The order in which to send a list that takes several requests."""

import re
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterator
from functools import cache

from allot.model import TaskRequest

_ID = re.compile(r"(?:id:)?([0-9]{1,18})")


def followers_behind(
    tasks: Collection[TaskRequest], name_of_id: Callable[[int], str | None]
) -> Iterator[tuple[int, TaskRequest]]:
    """The tasks with their places, but none ahead of a task that it waits for.

    Such a follower could start too early, or fill the lane that its job still needs.
    """
    sizes = Counter(task.job for task in tasks)
    unsent = sizes.copy()
    behind: dict[str | None, list[tuple[int, TaskRequest]]] = defaultdict(list)

    @cache
    def name_of(job: str | None) -> str | None:
        is_id = _ID.fullmatch(job) if job and job not in sizes and len(sizes) > 1 else None
        return name_of_id(int(is_id[1])) if is_id else job

    def lacks(task: TaskRequest, job: str | None) -> bool:
        if job is None or job == task.job or not unsent[job]:
            return False
        # One that follows item by item keeps its place beside its item, which could expire.
        return job != name_of(task.after_each) or unsent[job] == sizes[job]

    for placed in enumerate(tasks):
        ready = deque([placed])
        while ready:
            place, task = ready.popleft()
            if job := next((j for j in map(name_of, task.awaited_jobs) if lacks(task, j)), None):
                behind[job].append((place, task))
                continue
            yield place, task
            unsent[task.job] -= 1
            if not unsent[task.job]:
                ready.extend(behind.pop(task.job, ()))
    # These wait in a circle, if their names mean this list's jobs. The pool is the judge of that.
    yield from sorted(placed for held in behind.values() for placed in held)
