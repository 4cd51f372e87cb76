"""How often each task started, and whether each further start had a cause."""

import itertools
from collections import Counter
from collections.abc import Iterator, Sequence

from blackbox.history import POLLING_LAG_S, History
from blackbox.record import Effect, Json, LoggedStart
from blackbox.tasks import retries_used


def attempt_starts_once(history: History) -> Iterator[str]:
    """ALLOT_ATTEMPT is a fencing token: none is given twice, and none beyond the recorded ones."""
    witnessed: list[Sequence[Effect | LoggedStart]] = [*history.starts.values()]
    witnessed += filter(None, history.synthetic_starts.values())
    for starts in witnessed:
        id = starts[0].id
        for attempt, count in Counter(start.attempt for start in starts).items():
            if count > 1 and id in history.stored:
                yield f"attempt {attempt} of task {id} started {count} times"
        if id in history.finished and starts[-1].attempt > history.finished[id]["attempts"]:
            yield f"attempt {starts[-1].attempt} started, but the task is {history.finished[id]}"


def _losses_in_life(history: History, task: Json) -> int:
    sent = history.first_sent(task)
    ended = history.seen_finished(task)
    # A dead peer is still given tasks until it is removed, so a removal counts as well as a crash.
    return len(history.losses_between(sent, ended))


def _was_lost(history: History, start: Effect, again: Effect) -> bool:
    # A peer that is paused or cut off can start an attempt after its own removal.
    impaired = any(mark.at < start.at for mark in history.marks("pause", "cut"))
    begin = history.first_try(start.key).call.sent if impaired else start.at - POLLING_LAG_S
    hosts = history.hosts_of(start)
    return any(loss.host in hosts for loss in history.losses_between(begin, again.at))


def _attempts_begun(history: History, task: Json) -> int:
    """Leaves out each attempt that never started, if it went to a peer while its disk was full,
    or to several machines of which one gave up waiting for the others."""
    attempts = set(range(1, task["attempts"] + 1))
    if "command" in history.request(task):
        started = {start.attempt for start in history.starts.get(task["key"], [])}
        sent, ended = history.first_sent(task), history.seen_finished(task)
        full = {mark.data["host"] for mark in history.marks("fill") if mark.at < ended}
        full -= {mark.data["host"] for mark in history.marks("free") if mark.at < sent}
        for attempt, peer in enumerate(task.get("peers", []), start=1):
            if attempt not in started and history.peer_hosts.get(peer) in full:
                attempts.discard(attempt)
        for earlier in task.get("earlier_attempts", []):
            if earlier["attempt"] not in started and "dropped out" in earlier.get("reason", ""):
                attempts.discard(earlier["attempt"])
    return len(attempts)


def _terminated(history: History, task: Json) -> set[int]:
    """The attempts of a preemptible command that say they were told to end, for any cause."""
    if not history.request(task).get("preemptible"):
        return set()
    return {e.attempt for e in history.effects if e.id == task["id"] and e.phase == "term"}


def second_start_needs_loss(history: History) -> Iterator[str]:
    for task in history.finished.values():
        request = history.request(task)
        lacked_file = history.lacked_file.get(task["key"], set())
        retried = retries_used(request) or min(len(lacked_file), request.get("retries", 0))
        terminated = _terminated(history, task)
        evictions = min(len(terminated), task["result"].get("evictions", 0))
        extra = _attempts_begun(history, task) - 1 - retried - evictions
        if extra > 0 and extra > (losses := _losses_in_life(history, task)):
            yield f"{task['attempts']} attempts, with {losses} crashes or removals: {task}"
        if not retries_used(request):
            for start, again in itertools.pairwise(history.starts.get(task["key"], [])):
                if start.attempt in lacked_file or _was_lost(history, start, again):
                    continue
                if start.attempt in terminated and evictions > 0:
                    evictions -= 1
                else:
                    yield (
                        f"task {task['id']} started on {start.host} at {history.when(start.at)}, "
                        f"which neither crashed nor was removed, and on {again.host} "
                        f"at {history.when(again.at)}"
                    )


def synthetic_restart_needs_loss(history: History) -> Iterator[str]:
    """The very incarnation that logged a start is gone, if another start follows."""
    for starts in history.synthetic_starts.values():
        for start, again in itertools.pairwise(starts):
            if start.peer in history.last_members:
                yield f"{again} followed {start}, whose peer is still a member"


def starts_are_logged(history: History) -> Iterator[str]:
    """The peers' logs can clear a task only if they do show starts. A kill may lose their end."""
    for task in history.runs if history.own_pool else []:
        result, starts = task["result"], history.synthetic_starts.get(task["id"])
        recorded = LoggedStart(task["id"], result["attempt"], result["peer"])
        if starts is not None and recorded.peer in history.last_members and recorded not in starts:
            yield f"its peer logged no start of {task}"


def at_most_once(history: History) -> Iterator[str]:
    for task in history.finished.values():
        once = history.request(task).get("at_most_once")
        starts = history.starts.get(task["key"], [])
        if once and max(_attempts_begun(history, task), len(starts)) > 1:
            yield f"an at-most-once task started again: {task}"
        if task["state"] == "lost" and not (once and _losses_in_life(history, task)):
            yield f"lost, though it may run again or no peer died: {task}"


def retries_are_used(history: History) -> Iterator[str]:
    for task in history.runs:
        request = history.request(task)
        lacked_file = task["result"]["attempt"] in history.lacked_file.get(task["key"], ())
        retries = request.get("retries", 0) if lacked_file else retries_used(request)
        if retries and _attempts_begun(history, task) < retries + 1:
            yield f"a task with {retries} retries ended early: {task}"


def nothing_reruns(history: History) -> Iterator[str]:
    """Peers that leave in good order are removed too, but that is no excuse for a second start."""
    if history.marks("orderly"):
        for task in history.finished.values():
            starts = len(history.starts.get(task["key"], []))
            if task["state"] == "lost" or max(starts, task["attempts"]) > 1:
                yield f"lost or run again, though no peer crashed: {task}"
