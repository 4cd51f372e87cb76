"""What really ran, by the commands' own reports, against what the pool says ran."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from blackbox.checks.order import slots_at_starts
from blackbox.history import POLLING_LAG_S, History
from blackbox.record import Effect, Json

# How long a signal, or the order to send one, may take.
KILL_S = 2.0


def result_is_true(history: History) -> Iterator[str]:
    ends = {(effect.key, effect.attempt) for effect in history.effects if effect.phase == "end"}
    for task in history.finished.values():
        request = history.first_try(task["key"]).request
        if (task["lane"], task.get("job")) != (request["lane"], request.get("job")):
            yield f"{task} was sent to lane {request['lane']}, job {request.get('job')}"
    for task in history.runs:
        request, result = history.first_try(task["key"]).request, task["result"]
        if task["key"] in history.foretold:
            continue
        code = int(request["env"]["EXIT_CODE"]) if "command" in request else 0
        if (task["state"], result.get("exit_code")) != ("failed" if code else "succeeded", code):
            yield f"a task that exits with {code} has the result {task}"
        elif "command" in request:
            if result["output"] != f"{task['id']} {task['key']} {result['attempt']}\n":
                yield f"the output is not that of the recorded attempt: {task}"
            if history.own_pool and (task["key"], result["attempt"]) not in ends:
                yield f"the recorded attempt never ran to its end: {task}"


def ends_as_foretold(history: History) -> Iterator[str]:
    """A `foretold` mark gives a state, perhaps an exit code, and patterns for the result's text."""
    for task in history.finished.values():
        if wanted := history.foretold.get(task["key"]):
            result = task["result"]
            code = result.get("exit_code")
            if (task["state"], code) != (wanted["state"], wanted.get("exit_code", code)) or not all(
                re.search(wanted.get(text, ""), result.get(text, ""), re.DOTALL)
                for text in ("output", "reason")
            ):
                yield f"not {wanted}, but {task}"


def attempt_starts_once(history: History) -> Iterator[str]:
    """ALLOT_ATTEMPT is a fencing token: none is given twice, and none beyond the recorded ones."""
    for starts in history.starts.values():
        id = starts[0].id
        for attempt, count in Counter(start.attempt for start in starts).items():
            if count > 1 and id in history.stored:
                yield f"attempt {attempt} of task {id} started {count} times"
        if id in history.finished and starts[-1].attempt > history.finished[id]["attempts"]:
            yield f"attempt {starts[-1].attempt} started, but the task is {history.finished[id]}"


def _retries(request: Json) -> int:
    fails = request.get("env", {}).get("EXIT_CODE", "0") != "0"
    return int(request.get("retries", 0)) if fails else 0


def _losses_in_life(history: History, task: Json) -> int:
    sent = history.first_try(task["key"]).call.sent
    ended = history.seen_finished(task)
    # A dead peer is still given tasks until it is removed, so a removal counts as well as a crash.
    return len(history.losses_between(sent, ended))


def _was_lost(history: History, start: Effect, again: Effect) -> bool:
    # A peer that is paused or cut off can start an attempt after its own removal.
    impaired = any(mark.at < start.at for mark in history.marks("pause", "cut"))
    begin = history.first_try(start.key).call.sent if impaired else start.at - POLLING_LAG_S
    return any(loss.host == start.host for loss in history.losses_between(begin, again.at))


def _attempts_begun(history: History, task: Json) -> int:
    """Leaves out each attempt that went to a peer while its disk was full, and never started."""
    attempts = set(range(1, task["attempts"] + 1))
    if "command" in history.first_try(task["key"]).request:
        started = {start.attempt for start in history.starts.get(task["key"], [])}
        sent, ended = history.first_try(task["key"]).call.sent, history.seen_finished(task)
        full = {mark.data["host"] for mark in history.marks("fill") if mark.at < ended}
        full -= {mark.data["host"] for mark in history.marks("free") if mark.at < sent}
        for attempt, peer in enumerate(task.get("peers", []), start=1):
            if attempt not in started and history.peer_hosts.get(peer) in full:
                attempts.discard(attempt)
    return len(attempts)


def second_start_needs_loss(history: History) -> Iterator[str]:
    for task in history.finished.values():
        request = history.first_try(task["key"]).request
        extra = _attempts_begun(history, task) - 1 - _retries(request)
        if extra > 0 and extra > (losses := _losses_in_life(history, task)):
            yield f"{task['attempts']} attempts, with {losses} crashes or removals: {task}"
        if not _retries(request):
            for start, again in itertools.pairwise(history.starts.get(task["key"], [])):
                if not _was_lost(history, start, again):
                    yield (
                        f"task {task['id']} started on {start.host} at {history.when(start.at)}, "
                        f"which neither crashed nor was removed, and on {again.host} "
                        f"at {history.when(again.at)}"
                    )


def at_most_once(history: History) -> Iterator[str]:
    for task in history.finished.values():
        once = history.first_try(task["key"]).request.get("at_most_once")
        starts = history.starts.get(task["key"], [])
        if once and max(_attempts_begun(history, task), len(starts)) > 1:
            yield f"an at-most-once task started again: {task}"
        if task["state"] == "lost" and not (once and _losses_in_life(history, task)):
            yield f"lost, though it may run again or no peer died: {task}"


def retries_are_used(history: History) -> Iterator[str]:
    for task in history.runs:
        retries = _retries(history.first_try(task["key"]).request)
        if retries and _attempts_begun(history, task) < retries + 1:
            yield f"a task with {retries} retries ended early: {task}"


def nothing_reruns(history: History) -> Iterator[str]:
    """Peers that leave in good order are removed too, but that is no excuse for a second start."""
    if history.marks("orderly"):
        for task in history.finished.values():
            starts = len(history.starts.get(task["key"], []))
            if task["state"] == "lost" or max(starts, task["attempts"]) > 1:
                yield f"lost or run again, though no peer crashed: {task}"


def slots_not_exceeded(history: History) -> Iterator[str]:
    slots = {id: peer["slots"] for id, peer in history.members.items()}
    by_peer = defaultdict(list)
    for task in history.runs if history.true_clocks else []:
        by_peer[task["result"]["peer"]].append(task)
    for peer, runs in by_peer.items():
        peak, at = max(slots_at_starts(history, runs))
        if peak > slots.get(peer, math.inf):
            yield f"peer {peer} has {slots[peer]} slots and used {peak} at {history.when(at)}"


def no_process_outlives(history: History) -> Iterator[str]:
    """An attempt is silent after its peer's death and, before any fault, after its result."""
    last = {(e.id, e.attempt): e for e in sorted(history.effects, key=lambda e: e.at)}
    for start in itertools.chain.from_iterable(history.starts.values()):
        deaths = history.marks("kill", "exit")
        ends = [m.at for m in deaths if m.data["host"] == start.host and m.at > start.at]
        if task := history.finished.get(start.id):
            seen = history.seen_finished(task)
            ends += [] if history.faults_before(seen + KILL_S) else [seen]
        late_s = last[start.id, start.attempt].at - min(ends, default=math.inf)
        if late_s > KILL_S:
            yield f"task {start.id} still ran on {start.host}, {late_s:.1f} s after its end"
