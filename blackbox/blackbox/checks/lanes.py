"""The tree's rules: caps, pauses, and changes that apply whole."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from blackbox.checks.overlap import slots_at_starts
from blackbox.history import History, span
from blackbox.record import Call, Json
from blackbox.tree import is_under

# How long after its reply a change may take to reach the shards of a healthy pool.
SPREADS_S = 1.0


def _settings(tree: Json, path: str = "") -> dict[str, tuple[float, int | None, bool]]:
    settings = {}
    for name, node in tree.get("lanes", {}).items():
        settings[path + name] = (node["weight"], node.get("cap"), node.get("paused", False))
        settings |= _settings(node, f"{path}{name}/")
    return settings


def _changes(history: History) -> list[Call]:
    """The changes of the tree that may have applied."""
    return [
        call
        for call in history.calls
        if (call.method, call.path) == ("PUT", "/v1/lanes") and not 400 <= call.status < 500
    ]


@dataclass(frozen=True)
class _Reign:
    """When some shard may have kept to a tree's caps."""

    caps: dict[str, int]
    since: float
    until: float


def _heard_by_all(history: History, change: Call) -> float:
    cuts = [m.at for m in history.marks("cut", "pause") if m.at < change.answered + SPREADS_S]
    mends = (m.at for m in history.marks("healthy") if m.at > max(cuts))
    return max(change.answered, min(mends, default=math.inf) if cuts else 0) + SPREADS_S


def _reigns(history: History) -> list[_Reign]:
    changes = _changes(history)

    def reign(tree: Json, sent: float, applied: float) -> _Reign:
        caps = {lane: cap for lane, (_, cap, _) in _settings(tree).items() if cap is not None}
        ends = (_heard_by_all(history, c) for c in changes if c.status == 200 and c.sent > applied)
        return _Reign(caps, sent, min(ends, default=math.inf))

    return [reign(history.tree, -math.inf, -math.inf)] + [
        reign(c.body, c.sent, c.answered if c.status == 200 else math.inf) for c in changes
    ]


def caps_hold(history: History) -> Iterator[str]:
    """No task starts above every cap that may be in force. Slowed ones count in full."""
    if not history.common_clock:
        return
    reigns = _reigns(history)
    for lane in sorted({lane for reign in reigns for lane in reign.caps}):
        runs = (task for task in history.runs if is_under(task["lane"], lane))
        for in_use, at in slots_at_starts(history, runs):
            cap = max(r.caps.get(lane, math.inf) for r in reigns if r.since <= at <= r.until)
            if in_use > cap:
                yield f"{lane} has a cap of {cap} and used {in_use} slots at {history.when(at)}"


def paused_lane_waits(history: History) -> Iterator[str]:
    for window in history.marks("paused"):
        for task in history.runs:
            started = span(task)[0]
            inside = window.data["since"] < started < window.at
            if inside and is_under(task["lane"], window.data["lane"]):
                yield f"task {task['id']} started at {history.when(started)}, in a paused lane"


def tree_applies_whole(history: History) -> Iterator[str]:
    puts = _changes(history)
    for read in history.replies("/v1/lanes"):
        trees = [history.tree] + [put.body for put in puts if put.sent < read.answered]
        if _settings(read.reply) not in map(_settings, trees):
            yield f"{history.cite(read)} gave a tree that nobody applied: {read.reply}"
