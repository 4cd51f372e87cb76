"""A task is stopped only for memory or in a fault. Metered commands bear out the peers' logs."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from blackbox.history import LOG_SKEW_S, History, span, suspended_ms
from blackbox.record import Call, Json, Pause

LONGEST_PAUSE_S = 60.0
# How long a freeze may take to reach a process that waits for a CPU.
FREEZE_S = 0.5
# A command that is silent for longer, and not for want of a CPU, is frozen.
STALL_S = 3.0


def suspended_command_stands_still(history: History) -> Iterator[str]:
    """It writes nothing, and its child that computes gets no CPU."""
    if not history.common_clock:
        return
    for effect in history.effects:
        # Each machine of a task has its own pauses, and the record has the first one's.
        is_first = effect.host == history.lives[effect.id, effect.attempt][0].host
        for since, until in history.pauses_of(effect.id, effect.attempt) if is_first else []:
            if since + FREEZE_S < effect.at < until - FREEZE_S and until < math.inf:
                yield f"task {effect.id} ran {effect.at - since:.1f} s into a suspension"
    for ticks in history.ticks.values():
        # A tick's CPU time is read after its clock, and surely before the next tick's.
        for tick, later, last in zip(ticks, ticks[1:], ticks[2:], strict=False):
            paused_s = history.paused_s(tick.id, tick.attempt, tick.at, last.at)
            used_s = later.cpu_s - tick.cpu_s
            if paused_s and used_s > last.at - tick.at - paused_s + FREEZE_S:
                yield f"task {tick.id} used {used_s:.1f} s of CPU in a pause of {paused_s:.1f} s"


def _awaits_the_store(history: History, pause: Pause) -> bool:
    """It leaves its slots while it is slow to move its files, or the output of a killed command."""
    task, life = history.finished.get(pause.id), history.lives.get((pause.id, pause.attempt))
    if task and "collect" in history.request(task):
        return not life or not life[0].at < pause.since < life[-1].at
    cancels = (call for call in history.calls if call.path == f"/v1/tasks/{pause.id}/cancel")
    return any(call.sent < pause.since for call in cancels)


def _follows_its_command(history: History, pause: Pause) -> bool:
    """A command that a signal ended leaves its slots, while its result is held back."""
    task = history.finished.get(pause.id)
    last = task and task["state"] == "failed" and task["result"]["attempt"] == pause.attempt
    return bool(task and last and span(task)[1] < pause.since)


def nothing_is_stopped_for_a_share(history: History) -> Iterator[str]:
    """Until a fault, and on peers with ample memory, no result, reply or log shows a pause."""
    if history.marks("memory") or not history.own_pool:
        return
    if history.earlier_release:
        return  # Until their first restart the peers run a release that made no such promise.
    troubles = history.faults_before(math.inf) + history.marks("fill")
    calm_until = min((mark.at for mark in troubles), default=math.inf)
    excused: dict[str, list[Pause]] = defaultdict(list)
    for pause in history.pauses:
        if _awaits_the_store(history, pause) or _follows_its_command(history, pause):
            excused[pause.id].append(pause)
        elif pause.since < calm_until:
            yield f"task {pause.id} was suspended at {history.when(pause.since)}"
    for sighting in history.all_sightings:
        task, call = sighting.task, sighting.call
        stopped = suspended_ms(task) if "result" in task else task.get("suspended")
        shown = any(_shows(call, task, pause) for pause in excused[task["id"]])
        if stopped and call.answered < calm_until and not shown:
            yield f"{history.cite(call)} shows a suspension: {task}"


def _shows(call: Call, task: Json, pause: Pause) -> bool:
    """A result keeps a pause for good, which `speeds_are_reported` compares with the log."""
    lasts = "result" in task or call.sent < (pause.until or math.inf) + STALL_S
    return lasts and pause.since - LOG_SKEW_S < call.answered


def nothing_is_stopped_in_secret(history: History) -> Iterator[str]:
    """A metered command is silent only in a logged pause, or while it waits for a CPU."""
    for task in history.runs if history.common_clock else []:
        run = task["id"], task["result"]["attempt"]
        ticks = history.ticks.get(run)
        started, ended = span(task)
        # A peer that is cut off freezes its tasks, and logs no pause.
        if ticks and not any(cut.at < ended for cut in history.marks("cut", "pause")):
            times = itertools.pairwise([started, *(tick.at for tick in ticks), ended])
            # Only a wait for a CPU within a gap excuses that gap.
            waits = itertools.pairwise([0, *(t.starved_s for t in ticks), ticks[-1].starved_s])
            for (since, until), (before, after) in zip(times, waits, strict=True):
                excused_s = history.paused_s(*run, since, until) + max(0, after - before)
                if (silent_s := until - since - excused_s) > STALL_S:
                    yield f"task {task['id']} stood for {silent_s:.1f} s at {history.when(since)}"


def pauses_are_bounded(history: History) -> Iterator[str]:
    """A peer that is stopped or cut off can resume nothing."""
    impaired = min((mark.at for mark in history.marks("pause", "cut")), default=math.inf)
    for pause in history.pauses if history.true_clocks else []:
        length_s = min(pause.until or pause.since, impaired) - pause.since
        if length_s > LONGEST_PAUSE_S:
            yield f"task {pause.id} stood for {length_s:.1f} s from {history.when(pause.since)}"
