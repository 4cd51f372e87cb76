"""Suspension is real and harmless. Peers log each pause, and metered commands bear them out."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.overlap import Use, peak, slots_at_starts
from blackbox.history import History, span, suspended_ms
from blackbox.meter import AWAKE_GAP_S
from blackbox.record import Effect
from blackbox.tree import leaf_shares

LONGEST_PAUSE_S = 60.0
# How long a freeze may take to reach a process that waits for a CPU.
FREEZE_S = 0.5
# A command that is silent for longer, and not for want of a CPU, is frozen.
STALL_S = 3.0
MOST_SUSPENDED = 0.02


def pauses_are_reported(history: History) -> Iterator[str]:
    """`suspended_ms` is what the peer logged, unless a kill may have cut the log short."""
    for task in history.runs if history.common_clock else []:
        if task["result"]["peer"] in history.last_members and not history.pauses_are_known(task):
            pauses = history.pauses_of(task["id"], task["result"]["attempt"])
            yield f"its peer logged pauses of {[round(b - a, 3) for a, b in pauses]} s for {task}"


def _paused_s(history: History, run: Effect, begin: float, end: float) -> float:
    pauses = history.pauses_of(run.id, run.attempt)
    return sum(max(0, min(until, end) - max(since, begin)) for since, until in pauses)


def suspended_command_stands_still(history: History) -> Iterator[str]:
    """It writes nothing, and its child that computes gets no CPU."""
    if not history.common_clock:
        return
    for effect in history.effects:
        for since, until in history.pauses_of(effect.id, effect.attempt):
            if since + FREEZE_S < effect.at < until - FREEZE_S and until < math.inf:
                yield f"task {effect.id} ran {effect.at - since:.1f} s into a suspension"
    for ticks in history.ticks.values():
        # A tick's CPU time is read after its clock, and surely before the next tick's.
        for tick, later, last in zip(ticks, ticks[1:], ticks[2:], strict=False):
            paused_s = _paused_s(history, tick, tick.at, last.at)
            if (used_s := later.cpu_s - tick.cpu_s) > last.at - tick.at - paused_s + FREEZE_S:
                yield f"task {tick.id} used {used_s:.1f} s of CPU in a pause of {paused_s:.1f} s"


def only_suspension_is_free(history: History) -> Iterator[str]:
    """A metered command is charged for the time that it was awake, by its own clock."""
    for task in history.runs if history.common_clock else []:
        ticks = history.ticks.get((task["id"], task["result"]["attempt"]))
        started, ended = span(task)
        # A peer that is cut off freezes its tasks, and that is no suspension.
        if ticks and not any(cut.at < ended for cut in history.marks("cut", "pause")):
            times = [started, *(tick.at for tick in ticks), ended]
            gaps = list(itertools.pairwise(times))
            least_s = sum(b - a for a, b in gaps if not _paused_s(history, ticks[0], a, b)) * 0.98
            # Only a wait for a CPU within a gap excuses that gap.
            starved = [0, *(tick.starved_s for tick in ticks), ticks[-1].starved_s]
            limits = [STALL_S + max(0, b - a) for a, b in itertools.pairwise(starved)]
            most_s = sum(map(min, (b - a for a, b in gaps), limits)) * 1.02
            charged_s = task["result"]["charged_ms"] / 1000 / history.slots(task)
            if not least_s <= charged_s <= most_s:
                yield f"it was awake for {least_s:.1f} to {most_s:.1f} s: {task['result']}"


def _awake(ticks: list[Effect]) -> Iterator[tuple[float, float]]:
    """Unbroken rows of ticks, less their ends, where a brief suspension could hide."""
    began = ticks[0].at
    for at, then in itertools.pairwise([*(tick.at for tick in ticks), math.inf]):
        if then - at >= AWAKE_GAP_S:
            yield began + AWAKE_GAP_S, at - AWAKE_GAP_S
            began = then


def commands_keep_to_slots(history: History) -> Iterator[str]:
    """By their own ticks, no more commands are awake on a host than it has slots."""
    slots = {history.peer_hosts[id]: peer["slots"] for id, peer in history.members.items()}
    by_host: dict[str, list[Use]] = defaultdict(list)
    for ticks in history.ticks.values():
        width = history.first_try(ticks[0].key).request.get("slots", 1)
        by_host[ticks[0].host] += [(a, b, width) for a, b in _awake(ticks) if a < b]
    for host, uses in by_host.items():
        used, at = peak(uses)
        if used > slots[host]:
            yield f"{host} has {slots[host]} slots, and {used} were awake at {history.when(at)}"


def pauses_are_bounded(history: History) -> Iterator[str]:
    """A peer that is stopped or cut off can resume nothing."""
    impaired = min((mark.at for mark in history.marks("pause", "cut")), default=math.inf)
    for pause in history.pauses if history.true_clocks else []:
        length_s = min(pause.until or pause.since, impaired) - pause.since
        if length_s > LONGEST_PAUSE_S:
            yield f"task {pause.id} stood for {length_s:.1f} s from {history.when(pause.since)}"


def suspension_is_rare(history: History) -> Iterator[str]:
    """In a `backlogged` window, all lanes are steady."""
    for window in history.marks("backlogged"):
        runs = [t for t in history.runs if window.data["since"] < span(t)[0] < window.at]
        if (count := sum(suspended_ms(task) > 0 for task in runs)) > MOST_SUSPENDED * len(runs):
            yield f"{count} of {len(runs)} tasks were suspended until {history.when(window.at)}"


def no_suspend_is_kept(history: History) -> Iterator[str]:
    logged = {pause.id for pause in history.pauses}
    for id, task in history.finished.items():
        shown = any(sighting.task.get("suspended") for sighting in history.sightings[id])
        was_suspended = id in logged or shown or suspended_ms(task)
        if was_suspended and not history.request(task).get("suspend", True):
            yield f"it asked never to be suspended: {task}"


def no_suspend_keeps_to_sure_share(history: History) -> Iterator[str]:
    """A lane whose sure share is too small for its tasks runs one at a time."""
    slots = max((call.reply["slots"] for call in history.replies("/v1/status")), default=math.inf)
    rigid = [task for task in history.runs if not history.request(task).get("suspend", True)]
    for lane, share in leaf_shares(history.tree).items() if rigid else []:
        runs = [task for task in rigid if task["lane"] == lane]
        used, at = max(slots_at_starts(history, runs), default=(0, 0.0))
        if used > max([sure := share * slots, *map(history.slots, runs)]):
            yield f"{lane} is sure of {sure:.1f} slots, and held {used} at {history.when(at)}"
