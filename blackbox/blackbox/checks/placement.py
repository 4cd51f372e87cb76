"""Where tasks and copies go, and which task goes first."""

import itertools
import math
from collections.abc import Iterator

from blackbox.history import History, span
from blackbox.record import Json


def needs_are_met(history: History) -> Iterator[str]:
    for task in history.runs:
        needs = set(history.request(task).get("needs", []))
        peer = history.members.get(task["result"]["peer"], {})
        if not needs <= set(peer.get("labels", [])):
            yield f"task {task['id']} needs {sorted(needs)}, and ran on {peer}"


def order_is_kept(history: History) -> Iterator[str]:
    """An `ordered` lane runs one task at a time: the highest priority, and then the oldest."""
    for mark in history.marks("ordered"):
        tasks = [task for task in history.runs if task["lane"] == mark.data["lane"]]
        first_runs = sorted((task for task in tasks if task["attempts"] == 1), key=span)
        for task, later in itertools.combinations(first_runs, 2):
            if _ranks_higher(history, later, task):
                yield f"task {task['id']} started before {later['id']}, which ranks higher"


def _ranks_higher(history: History, task: Json, other: Json) -> bool:
    ours, theirs = history.stored[task["id"]], history.first_try(other["key"])
    lead: int = ours.request.get("priority", 0) - theirs.request.get("priority", 0)
    return lead > 0 or (lead == 0 and ours.call.answered < theirs.call.sent)


def starts_in_time(history: History) -> Iterator[str]:
    """The tasks of a `prompt` mark are neither blocked nor starved."""
    started = {task["key"]: span(task)[0] for task in history.runs}
    started |= {key: min(s[0].at, started.get(key, math.inf)) for key, s in history.starts.items()}
    for mark in history.marks("prompt"):
        for key in mark.data["keys"]:
            waited_s = started.get(key, math.inf) - mark.at
            if waited_s > mark.data["within_s"]:
                yield f"{waited_s:.1f} s passed from {history.when(mark.at)} until {key} started"


def copies_are_spread(history: History) -> Iterator[str]:
    """At a `spread` mark, each shard is in three zones, and each member holds some replica."""
    for mark in history.marks("spread"):
        members, sets = mark.data["members"], mark.data["replicas"]
        for shard, replicas in enumerate(sets):
            zones = {members[id].get("zone") or id for id in replicas}
            if len(zones) < 3:
                yield f"shard {shard} is only in {sorted(zones)} at {history.when(mark.at)}"
        if idle := set(members).difference(*sets):
            yield f"{sorted(idle)} hold no replica at {history.when(mark.at)}"
