"""Which calls and runs overlap in time, for the checks that need to know."""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from blackbox.history import History, span
from blackbox.record import Call, Json
from blackbox.tree import is_under

T = TypeVar("T")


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


def slots_at_starts(history: History, runs: Iterable[Json]) -> Iterator[tuple[int, float]]:
    """For each start, the slots that the runs used with it, and its time."""
    # Times are whole milliseconds, so neighbours on one slot may seem to overlap slightly.
    rounding_s = 0.002
    changes = []
    for task in runs:
        started, ended = span(task)
        slots = history.slots(task)
        changes += [(started, slots), (max(started, ended - rounding_s), -slots)]
    in_use = 0
    for at, change in sorted(changes):
        in_use += change
        if change > 0:
            yield in_use, at


def slot_seconds(history: History, lane: str, since: float, until: float) -> float:
    """The service, inside a window, of a lane or group."""
    return math.fsum(
        max(0, min(span(task)[1], until) - max(span(task)[0], since)) * history.slots(task)
        for task in history.runs
        if is_under(task["lane"], lane)
    )


def first_gap(spans: Iterable[tuple[float, float]], since: float, until: float) -> float | None:
    """The first time between the two that no span covers."""
    covered = since
    for begin, end in sorted(spans):
        if begin <= covered:
            covered = max(covered, end)
    return covered if covered < until else None
