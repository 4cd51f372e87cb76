"""Backlogged lanes get their weight's share of slot-time."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.conservation import complete_audits
from blackbox.checks.overlap import first_gap, slot_seconds
from blackbox.history import History, span
from blackbox.record import Mark
from blackbox.tree import is_under, leaf_shares

TOLERANCE = 0.05


def share_errors(history: History, window: Mark) -> dict[str, float]:
    """How far each lane's service in a `backlogged` window is from its share, relatively."""
    due = leaf_shares(window.data["tree"])
    served = {lane: slot_seconds(history, lane, window.data["since"], window.at) for lane in due}
    return _errors(served, due)


def _errors(served: dict[str, float], due: dict[str, float]) -> dict[str, float]:
    total = sum(served.values()) or 1
    return {lane: served[lane] / total / due[lane] - 1 for lane in served}


def _idle_moment(history: History, window: Mark, lane: str) -> float | None:
    """A time in the window at which the lane had no task waiting."""
    waits = (
        (task["accepted_at_ms"] / 1000, span(task)[0])
        for task in history.runs
        if task["lane"] == lane
    )
    return first_gap(waits, window.data["since"], window.at)


def shares_follow_weights(history: History) -> Iterator[str]:
    for window in history.marks("backlogged"):
        for lane, error in share_errors(history, window).items():
            if (idle := _idle_moment(history, window, lane)) is not None:
                yield f"the load did not keep {lane} backlogged at {history.when(idle)}"
            elif abs(error) > TOLERANCE:
                yield f"{lane} is {error:+.1%} off its share until {history.when(window.at)}"


def slots_charged(history: History, window: Mark) -> dict[str, float]:
    """Each lane's mean use between a window's first and last whole audit, if it has two."""
    audits = [c for c in complete_audits(history) if window.data["since"] < c.sent < window.at]
    if len(audits) < 2:
        return {}
    first, last = audits[0].reply["lanes"], audits[-1].reply["lanes"]
    length_ms = (audits[-1].sent - audits[0].sent) * 1000
    return {
        lane: (last[lane]["spent_ms"] - first[lane]["spent_ms"]) / length_ms
        for lane in window.data["shares"]
    }


def flood_errors(history: History, window: Mark) -> dict[str, float]:
    return _errors(slots_charged(history, window), window.data["shares"])


def _stayed_backlogged(history: History, window: Mark, lane: str) -> bool:
    """At each count, tasks waited in the lane, or the pool had been sent more and not answered."""
    offers = [(m.data["since"], m.at) for m in history.marks("offered") if m.data["lane"] == lane]
    counts = [
        call
        for call in history.replies("/v1/jobs")
        if call.query.get("lane") == lane and window.data["since"] < call.sent < window.at
    ]
    return bool(counts) and all(
        any(job["waiting"] for job in call.reply["jobs"])
        or first_gap(offers, call.sent, call.answered) is None
        for call in counts
    )


def floods_follow_weights(history: History) -> Iterator[str]:
    """In a `flooded` window, service is read from the ledger."""
    for window in history.marks("flooded"):
        errors = flood_errors(history, window)
        if not errors:
            yield f"there were no two whole audits until {history.when(window.at)}"
        for lane, error in errors.items():
            if not _stayed_backlogged(history, window, lane):
                yield f"the load did not keep {lane} backlogged until {history.when(window.at)}"
            elif abs(error) > TOLERANCE:
                yield f"{lane} is {error:+.1%} off its share until {history.when(window.at)}"


def _is_off(window: Mark, got: float, due: float) -> bool:
    """A lane that is `repaid` for a wait may have more than its due, and no less."""
    return got / due < 1 - TOLERANCE or (got / due > 1 + TOLERANCE and "repaid" not in window.data)


def lanes_get_their_due(history: History) -> Iterator[str]:
    """A `due` window gives the slots that lanes should use, worked out from the manual's rules."""
    for window in history.marks("due"):
        since = window.data["since"]
        for lane, due in window.data["slots"].items():
            used = slot_seconds(history, lane, since, window.at) / (window.at - since)
            if _is_off(window, used, due):
                yield f"{lane or 'all'} had {used:.2f} slots, not {due}, from {history.when(since)}"


def _slept_slots(history: History, lane: str, window: Mark) -> float:
    """A command that sleeps goes on at any speed, until it is suspended."""
    since = window.data["since"]
    return math.fsum(
        max(0, min(ended, window.at) - max(began, since)) * history.slots(task)
        for task in history.runs
        if task["lane"] == lane
        for began, ended, speed in history.stretches(task)
        if speed > 0 or not task["result"].get("suspended_ms")
    ) / float(window.at - since)


def sleepers_get_their_due(history: History) -> Iterator[str]:
    """Slowed sleepers add to the pool's slots, and lanes that are `alike` gain the same part.

    Counted by speed, those lanes together still have no more than their due.
    """
    for window in history.marks("sleepers-due"):
        since, dues = window.data["since"], window.data["slots"]
        got = {lane: _slept_slots(history, lane, window) for lane in dues}
        gains: dict[str, float] = {}
        for lanes in window.data["alike"]:
            due = sum(dues[lane] for lane in lanes)
            gains |= dict.fromkeys(lanes, max(1, sum(got[lane] for lane in lanes) / due))
            held_s = sum(slot_seconds(history, lane, since, window.at) for lane in lanes)
            if (held := held_s / (window.at - since)) > due * (1 + TOLERANCE):
                yield f"{', '.join(lanes)} had {held:.2f} slots by speed, not {due:.2f}"
        for lane, used in got.items():
            if _is_off(window, used, due := dues[lane] * gains.get(lane, 1)):
                yield f"{lane} had {used:.2f} slots, not {due:.2f}, until {history.when(window.at)}"


def cpu_share(history: History, window: Mark) -> tuple[float, float]:
    """A lane's part of the CPU time that metered commands got, and the cores that they all used."""
    since, used_s = window.data["since"], defaultdict[str, float](float)
    for ticks in history.ticks.values():
        lane = history.first_try(ticks[0].key).request["lane"]
        for tick, later in itertools.pairwise(ticks):
            if (inside_s := min(later.at, window.at) - max(tick.at, since)) > 0:
                used_s[lane] += (later.cpu_s - tick.cpu_s) * inside_s / (later.at - tick.at)
    total_s = sum(used_s.values())
    return used_s[window.data["lane"]] / (total_s or 1), total_s / (window.at - since)


def cpu_follows_weights(history: History) -> Iterator[str]:
    for window in history.marks("cpu-due"):
        if (part := cpu_share(history, window)[0]) < window.data["least"]:
            yield f"{window.data['lane']} had {part:.1%} of the CPU until {history.when(window.at)}"


def devices_follow_weights(history: History) -> Iterator[str]:
    """A `devices-due` window gives the GPUs that lanes should hold, one for each of their tasks."""
    for window in history.marks("devices-due"):
        since, length_s = window.data["since"], window.at - window.data["since"]
        for lane, due in window.data["held"].items():
            held_s = sum(
                max(0, min(span(task)[1], window.at) - max(span(task)[0], since))
                for task in history.runs
                if is_under(task["lane"], lane)
                and {"devices", "needs"} & set(history.request(task))
            )
            if _is_off(window, held_s / length_s, due):
                yield f"{lane or 'all lanes'} held {held_s / length_s:.2f} GPUs, not {due}"


def usage_is_what_ran(history: History) -> Iterator[str]:
    """At the end, the usage report gives each lane the slot-time that it was charged."""
    if not history.common_clock:
        return
    for call in history.closing_replies("/v1/usage"):
        received = {entry["lane"]: sum(entry["received_ms"]) for entry in call.reply["lanes"]}
        for lane in sorted({task["lane"] for task in history.finished.values()}):
            tasks = [task for task in history.finished.values() if task["lane"] == lane]
            charged = sum(task["result"]["charged_ms"] for task in tasks)
            if abs(received.get(lane, 0) - charged) > TOLERANCE * charged:
                yield f"{lane} received {received.get(lane, 0)} ms, but was charged {charged}"
