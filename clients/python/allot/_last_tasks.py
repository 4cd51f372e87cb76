"""The last new task of each job in a call.

Earlier requests show it to the pool where no key can name it, so that the job lacks it if the call
stops.
"""

import json
from collections import Counter
from collections.abc import Container, Iterable

from allot.model import TaskRequest

# Well within a peer's limit on a request.
_MAX_BYTES = 8 << 20


class LastTasks:
    def __init__(self) -> None:
        self._lasts: dict[tuple[str, str | None], tuple[int, TaskRequest, int]] = {}
        # By hashes, as a generator's tasks might not fit in memory.
        self._keyless: Counter[int] = Counter()

    def add(self, place: int, task: TaskRequest) -> None:
        """Call it in order, for each task that adds to its job."""
        count = 1
        if task.key is None:
            kind = hash(json.dumps(task.to_json()))
            self._keyless[kind] += 1
            count = self._keyless[kind]
        self._lasts[task.lane, task.job] = place, task, count

    def after(self, request: Iterable[TaskRequest], sent: Container[int]) -> list[str]:
        """As JSON. `sent` has the places of this request's tasks, and of all earlier ones."""
        later: dict[int, str] = {}
        room = _MAX_BYTES
        for task in request:
            last = self._lasts.get((task.lane, task.job))
            if last is None:
                continue
            place, final, count = last
            if place not in sent and place not in later and None in (task.key, final.key):
                later[place] = json.dumps({"task": final.to_json(), "count": count})
                room -= len(later[place])
                if room < 0:
                    break
        return list(later.values())
