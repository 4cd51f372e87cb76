"""The limits on a task's time, and on the memory of a peer's tasks."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.overlap import Use, peak
from blackbox.checks.runs import KILL_S
from blackbox.history import History, given_s, span, suspended_ms
from blackbox.record import Json
from blackbox.tree import setting

TIMED_OUT = 124
# The CPU time that a command may have had since its last tick.
TICK_LAG_S = 0.5


def _limit_s(history: History, task: Json) -> float:
    """Its own, or its lane's. Scenarios write `Ns`."""
    of_lane = setting(history.tree, task["lane"], "time_limit")
    limit_s = float(of_lane.removesuffix("s")) if of_lane else math.inf
    return min(limit_s, float(history.request(task).get("time_limit_ms", math.inf)) / 1000)


def _kept_from_cpu_s(history: History, task: Json) -> tuple[float, float]:
    """The least and the most that slowing can have cost it. Sleep loses nothing by it."""
    started, ended = span(task)
    paused_s, request = suspended_ms(task) / 1000, history.request(task)
    lost_s = ended - started - given_s(task)
    if "command" not in request:
        return lost_s, lost_s
    ticks = history.ticks.get((task["id"], task["result"]["attempt"]))
    if not ticks:
        return paused_s, lost_s if request["env"].get("WORK") else paused_s
    slowed_s = task["result"].get("slowed_ms", 0) / 1000
    if not ticks[-1].cpu_s:
        return paused_s, paused_s + min(slowed_s, ticks[-1].starved_s)
    # It computes all the time, so it lost what it did not get while it was slowed.
    return max(paused_s, paused_s + slowed_s - ticks[-1].cpu_s - TICK_LAG_S), paused_s + slowed_s


def time_limit_is_run_time(history: History) -> Iterator[str]:
    """A limit ends a task neither sooner nor much later, less the time that slowing cost it."""
    for task in history.runs if history.true_clocks else []:
        (started, ended), limit_s = span(task), _limit_s(history, task)
        most_s, least_s = (ended - started - lost for lost in _kept_from_cpu_s(history, task))
        least_s -= history.peer_stopped_s(task)
        # Only the tasks that name a grace period outlast SIGTERM.
        grace_s = history.request(task).get("grace_ms", 0) / 1000
        early = task["result"].get("exit_code") == TIMED_OUT and most_s < limit_s * 0.98
        if early or least_s > limit_s + grace_s + KILL_S:
            yield f"it ran for {least_s:.1f} to {most_s:.1f} s, limited to {limit_s} s: {task}"


def memory_is_not_overdrawn(history: History) -> Iterator[str]:
    """What commands hold, awake or suspended, fits in the `memory` that their host was given."""
    by_host: dict[str, list[Use]] = defaultdict(list)
    for ticks in history.ticks.values():
        by_host[ticks[0].host] += [(a.at, b.at, a.memory_mb) for a, b in itertools.pairwise(ticks)]
    for mark in history.marks("memory"):
        host, most_mb = mark.data["host"], mark.data["mb"]
        held_mb, at = peak(by_host[host])
        if held_mb > most_mb:
            yield f"{host} has {most_mb} MiB, and its tasks held {held_mb} at {history.when(at)}"
