"""Backlogged lanes get their weight's share of slot-time."""

from collections.abc import Iterator

from blackbox.history import History, span
from blackbox.record import Mark
from blackbox.tasks import leaf_shares

TOLERANCE = 0.05


def share_errors(history: History, window: Mark) -> dict[str, float]:
    """How far each lane's service in a `backlogged` window is from its share, relatively."""
    due = leaf_shares(window.data["tree"])
    served = dict.fromkeys(due, 0.0)
    for task in history.runs:
        started, ended = span(task)
        served[task["lane"]] += max(0, min(ended, window.at) - max(started, window.data["since"]))
    total = sum(served.values()) or 1
    return {lane: served[lane] / total / due[lane] - 1 for lane in due}


def _idle_moment(history: History, window: Mark, lane: str) -> float | None:
    """A time in the window at which the lane had no task waiting."""
    covered: float = window.data["since"]
    waits = (
        (task["accepted_at_ms"] / 1000, span(task)[0])
        for task in history.runs
        if task["lane"] == lane
    )
    for accepted, started in sorted(waits):
        if accepted <= covered:
            covered = max(covered, started)
    return covered if covered < window.at else None


def shares_follow_weights(history: History) -> Iterator[str]:
    for window in history.marks("backlogged"):
        for lane, error in share_errors(history, window).items():
            if (idle := _idle_moment(history, window, lane)) is not None:
                yield f"the load did not keep {lane} backlogged at {history.when(idle)}"
            elif abs(error) > TOLERANCE:
                yield f"{lane} is {error:+.1%} off its share until {history.when(window.at)}"
