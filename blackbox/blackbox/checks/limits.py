"""The limits on a task's time, and on the memory of a peer's tasks."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.overlap import Use, peak
from blackbox.checks.runs import KILL_S
from blackbox.history import History, span, suspended_ms
from blackbox.record import Json

TIMED_OUT = 124


def _limit_s(history: History, task: Json) -> float:
    """Its own, or that of the nearest lane above it that has one. Scenarios write `Ns`."""
    limit_s, node = math.inf, history.tree
    for name in task["lane"].split("/"):
        node = node.get("lanes", {}).get(name, {})
        if "time_limit" in node:
            limit_s = float(node["time_limit"].removesuffix("s"))
    return min(limit_s, float(history.request(task).get("time_limit_ms", math.inf)) / 1000)


def time_limit_is_run_time(history: History) -> Iterator[str]:
    """A limit ends a task neither sooner nor much later, and stands still during a suspension."""
    for task in history.runs if history.true_clocks else []:
        started, ended = span(task)
        ran_s, limit_s = ended - started - suspended_ms(task) / 1000, _limit_s(history, task)
        early = task["result"].get("exit_code") == TIMED_OUT and ran_s < limit_s * 0.98
        if early or ran_s > limit_s + KILL_S:
            yield f"it ran for {ran_s:.1f} s under a limit of {limit_s} s: {task['result']}"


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
