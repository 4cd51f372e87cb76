"""Who may be slowed, what that costs, and what is said of it."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from blackbox.checks.overlap import Use, covered_s, peak, slots_at_starts
from blackbox.checks.runs import SPEED_ROUNDING
from blackbox.history import History, given_s, service_s, span, suspended_ms
from blackbox.record import Json
from blackbox.tasks import is_witness
from blackbox.tree import setting, sure_slots

# Of the tasks of steady lanes, this part may take so many times their length.
MOST_STRETCHED, STRETCH = 0.01, 1.25
FLOOR = 0.1
# How long lenders that fill a peer may leave its borrowers nothing.
FILLED_S = 30.0
# Memory counts as unused after this long.
UNUSED_S = 20.0
# How long the news of a lane's demand may take to reach a peer.
NEWS_S = 1.0


def _woke_frozen(history: History, task: Json) -> bool:
    """Whether its peer logged a pause just as it woke, which shows that its lease had ended."""
    host = history.peer_hosts.get(task["result"]["peer"])
    wakes = [mark.at for mark in history.marks("resume") if mark.data["host"] == host]
    pauses = history.pauses_of(task["id"], task["result"]["attempt"])
    return any(abs(since - at) < NEWS_S for since, _ in pauses for at in wakes)


def speeds_are_reported(history: History) -> Iterator[str]:
    """A result has the speeds that its peer logged, unless a kill may have cut the log short."""
    for task in history.runs if history.common_clock else []:
        # A stopped peer cannot log that its tasks are held at their memory ceilings, or its lease.
        held = history.marks("memory") or history.adopted_from(task)
        unlogged_s = history.peer_stopped_s(task) if held or _woke_frozen(history, task) else 0
        alive = task["result"]["peer"] in history.last_members
        if alive and not history.log_agrees(task, unlogged_s):
            logged = history.logged(task["id"], task["result"]["attempt"], *span(task))
            slowed_s = sum(b - a for a, b, speed in logged if speed < 1)
            yield f"logged as slowed {slowed_s:.3f} s, and given {service_s(logged):.3f} s: {task}"


def _unseen_beside(
    history: History, task: Json, others: Iterable[Json]
) -> list[tuple[float, float]]:
    """When its peer had a witness that no result places there: a rank, or a lost attempt."""
    host = history.peer_hosts.get(task["result"]["peer"])
    return [
        (run["started_at_ms"] / 1000 - NEWS_S, end_ms / 1000 + NEWS_S)
        for other in others
        if is_witness(request := history.request(other))
        for run in other.get("earlier_attempts", []) + [other["result"]] * ("machines" in request)
        if "started_at_ms" in run and host in run.get("host", "").split(",")
        for end_ms in [run.get("ended_at_ms") or run["finished_at_ms"]]
    ]


def _beside_resumed_s(history: History, task: Json) -> float:
    """A suspended task's slots are given to others, so its peer is overfull when it goes on."""
    peer = task["result"]["peer"]
    ends = {run["id"]: span(run)[1] for run in history.runs if run["result"]["peer"] == peer}
    resumed = [
        (pause.until, ends[pause.id] + NEWS_S)
        for pause in history.pauses
        if pause.peer == peer and pause.until is not None and pause.id in ends
    ]
    return covered_s(
        resumed + _unseen_beside(history, task, history.finished.values()), *span(task)
    )


def slowing_names_its_cause(history: History) -> Iterator[str]:
    """A task is slowed only for other lanes, which its result names, or as a task resumes."""
    for task in history.runs:
        result = task["result"]
        named = set(result.get("slowed_for", []))
        unnamed_s = 0 if named else result.get("slowed_ms", 0) / 1000
        unexplained = unnamed_s > 0 and unnamed_s > _beside_resumed_s(history, task)
        if unexplained or task["lane"] in named:
            yield f"it was slowed for {sorted(named) or 'nobody'}: {task}"


def charge_follows_speed(history: History) -> Iterator[str]:
    """A metered command pays for its logged speed, for as long as it ran by its own clock."""
    for task in history.runs if history.common_clock else []:
        run = task["id"], task["result"]["attempt"]
        # A peer that is cut off or stopped may freeze its tasks, and logs no pause.
        fenced = any(cut.at < span(task)[1] for cut in history.marks("cut", "pause"))
        if (ticks := history.ticks.get(run)) and history.log_agrees(task) and not fenced:
            least_s = service_s(history.logged(*run, ticks[0].at, ticks[-1].at))
            if task["result"]["charged_ms"] / 1000 / history.slots(task) < least_s * 0.98:
                yield f"it was given at least {least_s:.1f} s: {task['result']}"


def commands_keep_to_slots(history: History) -> Iterator[str]:
    """The commands that tick on a host, each at its logged speed, fit in its slots."""
    slots = {history.peer_hosts[id]: peer["slots"] for id, peer in history.members.items()}
    by_host: dict[str, list[Use]] = defaultdict(list)
    for run, ticks in history.ticks.items():
        host, width = ticks[0].host, history.first_try(ticks[0].key).request.get("slots", 1)
        # A kill may take the last changes of speed from the log.
        deaths = (m.at for m in history.marks("kill", "exit") if m.data["host"] == host)
        until = min([ticks[-1].at, *(at - NEWS_S for at in deaths if at > ticks[0].at)])
        stretches = history.logged(*run, ticks[0].at, until)
        by_host[host] += [(a, b, speed * width) for a, b, speed in stretches if a < b]
    for host, uses in by_host.items():
        used, at = peak(uses)
        if used > slots[host] + SPEED_ROUNDING:
            yield f"{host} has {slots[host]} slots, and gave out {used:.2f} at {history.when(at)}"


def steady_lanes_are_hardly_slowed(history: History) -> Iterator[str]:
    """In a `backlogged` window, all lanes are steady."""
    for window in history.marks("backlogged"):
        runs = [t for t in history.runs if window.data["since"] < span(t)[0] < window.at]
        count = sum(span(t)[1] - span(t)[0] > STRETCH * given_s(t) for t in runs)
        if count > MOST_STRETCHED * len(runs):
            yield f"{count} of {len(runs)} tasks took over {STRETCH} times their length"


def _pool_sizes(history: History) -> list[float]:
    """A peer that knows no pool yet reports no slots."""
    return [call.reply["slots"] for call in history.replies("/v1/status") if call.reply["slots"]]


def _memory_lent_at(history: History, task: Json) -> float:
    """When a long pause on its peer was ended with memory that the task had left unused.

    As nobody is killed, the task must then wait if it wants that memory after all.
    """
    peer, started = task["result"]["peer"], span(task)[0]
    ends = (
        pause.until
        for pause in history.pauses
        if pause.peer == peer and pause.id != task["id"] and pause.until
        if pause.until - max(pause.since, started) > UNUSED_S
    )
    return min(ends, default=math.inf)


def _fitting_slots(history: History, task: Json) -> int:
    """The slots of the peers that it could run on."""
    request = history.request(task)
    memory_mb = {mark.data["host"]: mark.data["mb"] for mark in history.marks("memory")}
    peers = {history.peer_hosts[id]: peer for id, peer in history.members.items()}
    return sum(
        peer["slots"]
        for host, peer in peers.items()
        if set(request.get("needs", [])) <= set(peer.get("labels", []))
        if request.get("slots", 1) <= peer["slots"]
        if request.get("memory_mb", 0) <= memory_mb.get(host, math.inf)
    )


def sure_share_is_never_slowed(history: History) -> Iterator[str]:
    """Judged until the first fault or change of lanes, after which some runs leave no result."""
    changes = [call.sent for call in history.calls if call.method == "PUT"]
    until = min(changes + [m.at for m in history.faults_before(math.inf)], default=math.inf)
    sizes = _pool_sizes(history) if history.common_clock else []
    for lane, of_pool in sure_slots(history.tree, min(sizes)).items() if sizes else []:
        tasks = [t for t in history.finished.values() if t["lane"] == lane]
        asked = [
            (history.first_sent(t), history.seen_finished(t) + NEWS_S, history.slots(t))
            for t in tasks
        ]
        for task in (task for task in history.runs if task["lane"] == lane):
            lent_at = _memory_lent_at(history, task)
            slows = (a for a, _, v in history.stretches(task) if v < 1 and (v or a < lent_at))
            slow = next(slows, math.inf)
            if slow >= until:
                continue
            sure = of_pool * min(1, _fitting_slots(history, task) / min(sizes))
            if (most := sum(n for a, b, n in asked if a < slow < b)) <= sure:
                yield f"{lane} asked for {most} of {sure:.1f} at {history.when(slow)}: {task}"


def _bound_lenders(history: History, task: Json) -> list[tuple[float, float]]:
    """When other lanes ran tasks on its peer that are wide, or that fit only some peers."""
    bound = [
        other
        for other in history.finished.values()
        if history.slots(other) > 1 or {"needs", "devices"} & set(history.request(other))
    ]
    return _unseen_beside(history, task, bound) + [
        span(other)
        for other in bound
        if "started_at_ms" in other["result"]
        if other["result"]["peer"] == task["result"]["peer"] and other["lane"] != task["lane"]
    ]


def _starved_too_long(history: History, task: Json) -> float:
    """How long it had under a tenth of its speed, or 0 if that is excused."""
    lows = [(a, b) for a, b, speed in history.stretches(task) if speed < FLOOR * 0.98]
    low_s = sum(b - a for a, b in lows) - suspended_ms(task) / 1000
    if low_s <= NEWS_S:
        return 0
    lenders = _bound_lenders(history, task)
    filled_s = sum(covered_s(lenders, *low) for low in lows)
    return low_s if low_s > NEWS_S + min(filled_s, FILLED_S) else 0


def borrowers_keep_a_tenth(history: History) -> Iterator[str]:
    """While its lane's sure share pays for that, and no lenders have to fill its peer."""
    sizes = _pool_sizes(history) if history.common_clock else []
    for lane, sure in sure_slots(history.tree, min(sizes)).items() if sizes else []:
        runs = [task for task in history.runs if task["lane"] == lane]
        floors = [
            (*span(task), history.slots(task) * (1 if _is_rigid(history, task) else FLOOR))
            for task in runs
        ]
        if peak(floors)[0] > sure:
            continue
        for task in (task for task in runs if task["result"].get("slowed_ms")):
            if low_s := _starved_too_long(history, task):
                yield f"it had under a tenth of its speed for {low_s:.1f} s: {task}"


def _is_rigid(history: History, task: Json) -> bool:
    return not history.request(task).get("suspend", True)


def no_suspend_is_kept(history: History) -> Iterator[str]:
    """Neither a task that says `suspend: false`, nor one whose lane or group does."""
    logged = {p.id for p in history.pauses} | {s.id for s in history.speeds if s.speed < 1}
    for id, task in history.finished.items():
        if _is_rigid(history, task) or setting(history.tree, task["lane"], "suspend") is False:
            seen = [sighting.task for sighting in history.sightings[id]]
            shown = any(each.get("suspended") or each.get("speed", 1) < 1 for each in seen)
            if id in logged or shown or suspended_ms(task) or task["result"].get("slowed_ms"):
                yield f"it was never to be slowed: {task}"


def no_suspend_keeps_to_sure_share(history: History) -> Iterator[str]:
    """A lane whose sure share is too small for its tasks runs one at a time."""
    pool_size = max(_pool_sizes(history), default=math.inf)
    rigid = [task for task in history.runs if _is_rigid(history, task)]
    for lane, sure in sure_slots(history.tree, pool_size).items() if rigid else []:
        runs = [task for task in rigid if task["lane"] == lane]
        used, at = max(slots_at_starts(history, runs), default=(0, 0.0))
        if used > max([sure, *map(history.slots, runs)]):
            yield f"{lane} is sure of {sure:.1f} slots, and held {used} at {history.when(at)}"
