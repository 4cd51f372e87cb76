"""Which calls and runs overlap in time, for the checks that need to know."""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from blackbox.history import POLLING_LAG_S, ROUNDING_S, History, span
from blackbox.record import Call, Json
from blackbox.tree import is_under

T = TypeVar("T")
# From when until when something used how much.
Use = tuple[float, float, float]


def regressions(
    items: Iterable[T], call: Callable[[T], Call], rank: Callable[[T], float]
) -> Iterator[tuple[T, T]]:
    """Pairs whose second was asked after the first was answered, and yet ranks lower."""
    asked = sorted(items, key=lambda item: call(item).sent)
    unanswered = sorted(asked, key=lambda item: -call(item).answered)
    highest: T | None = None
    for item in asked:
        while unanswered and call(unanswered[-1]).answered < call(item).sent:
            answered = unanswered.pop()
            if highest is None or rank(answered) > rank(highest):
                highest = answered
        if highest is not None and rank(item) < rank(highest):
            yield highest, item


def _totals(uses: Iterable[Use]) -> Iterator[tuple[float, float]]:
    """For each use that begins, the sum of those in progress, and the time."""
    changes = (c for began, ended, size in uses for c in ((began, size), (ended, -size)))
    total: float = 0
    for at, change in sorted(changes):
        total += change
        if change > 0:
            yield total, at


def peak(uses: Iterable[Use]) -> tuple[float, float]:
    return max(_totals(uses), default=(0, 0))


def slots_at_starts(history: History, runs: Iterable[Json]) -> Iterator[tuple[float, float]]:
    """For each start, the slots that the runs held with it at whatever speed, and its time."""
    return _totals(
        (began, max(began, ended - ROUNDING_S), history.slots(task))
        for task in runs
        for began, ended in _unparked(history, task)
    )


def _unparked(history: History, task: Json) -> Iterator[tuple[float, float]]:
    """A run holds no slots from its peer's removal until it is thawed, unless it has several."""
    (since, ended), result = span(task), task["result"]
    is_kept = history.adopted_from(task) and "machines" not in history.request(task)
    host = history.peer_hosts.get(result["peer"])
    thaws = [until for _, until in history.pauses_of(task["id"], result["attempt"])]
    for at in sorted(r.at for r in history.removals if r.host == host) if is_kept else []:
        if since < at < ended + POLLING_LAG_S:
            yield since, max(since, at - POLLING_LAG_S)
            since = min([ended, *(thaw for thaw in thaws if thaw > at - POLLING_LAG_S)])
    if since < ended or not is_kept:
        yield since, ended


def slot_seconds(history: History, lane: str, since: float, until: float) -> float:
    """The service, inside a window, of a lane or group."""
    return math.fsum(
        max(0, min(ended, until) - max(began, since)) * speed * history.slots(task)
        for task in history.runs
        if is_under(task["lane"], lane)
        for began, ended, speed in history.stretches(task)
    )


def first_gap(spans: Iterable[tuple[float, float]], since: float, until: float) -> float | None:
    """The first time between the two that no span covers."""
    covered = since
    for begin, end in sorted(spans):
        if begin <= covered:
            covered = max(covered, end)
    return covered if covered < until else None


def covered_s(spans: Iterable[tuple[float, float]], since: float, until: float) -> float:
    """How much of the time between the two lies in some span."""
    total_s = 0.0
    for begin, end in sorted(spans):
        total_s += max(0, min(end, until) - max(begin, since))
        since = max(since, end)
    return total_s
