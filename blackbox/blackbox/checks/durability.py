"""What is accepted is kept, what is refused never runs, and fewer than three refuse."""

import re
from collections import Counter
from collections.abc import Iterator

from blackbox.history import History
from blackbox.record import Call, Mark
from blackbox.tasks import is_witness

# Until a peer has noticed that it is cut off, it may answer `unknown` in place of `refused`.
NOTICE_S = 5.0
# The most that a pause, or a leap of its timers, ages a shard.
LONGEST_TICK_S = 1.0


def accepted_gets_result(history: History) -> Iterator[str]:
    for id, submission in history.stored.items():
        if id not in history.finished:
            seen = [sighting.task["state"] for sighting in history.sightings.get(id, [])]
            last = seen[-1] if seen else "never seen"
            yield f"task {id}, stored by {history.cite(submission.call)}, has no result: {last}"


def refused_never_runs(history: History) -> Iterator[str]:
    known = {sighting.task["key"] for sighting in history.all_sightings} | set(history.starts)
    for key in sorted(known):
        tries = history.submissions.get(key, [])
        if all(t.status in ("refused", "rejected") for t in tries):
            sent = [f"{t.status} by {history.cite(t.call)}" for t in tries]
            yield f"key {key} exists, though it was {', '.join(sent) or 'never sent'}"


def minority_refuses(history: History) -> Iterator[str]:
    """In a `minority` window, the peers at its URLs can reach fewer than three disks."""
    for window in history.marks("minority"):
        begin, urls = window.data["since"], window.data["urls"]
        tries = [
            first
            for first, *_ in history.submissions.values()
            if first.call.url in urls and begin < first.call.sent
            if first.call.answered < window.at
        ]
        for submission in tries:
            late = submission.call.sent > begin + NOTICE_S
            if submission.status == "accepted" or (late and submission.status == "unknown"):
                yield (
                    f"{history.cite(submission.call)}, {submission.call.sent - begin:.1f} s into "
                    f"a minority, was {submission.status} (HTTP {submission.call.status})"
                )
        if not any(submission.status == "refused" for submission in tries):
            yield f"nothing was refused in the minority from {history.when(begin)}"


def nothing_is_refused(history: History) -> Iterator[str]:
    """In a `served` window, nothing happens that should turn a submission away."""
    for window in history.marks("served"):
        for first, *_ in history.submissions.values():
            if first.status == "refused" and window.data["since"] < first.call.sent < window.at:
                yield f"{history.cite(first.call)} was refused: {first.call.reply}"


def no_false_not_found(history: History) -> Iterator[str]:
    for call in history.calls:
        # A team is told nothing of other teams' tasks.
        is_admin = not call.actor.startswith("team")
        if call.status == 404 and call.path.startswith("/v1/tasks/") and is_admin:
            stored = history.stored.get(call.path.split("/")[3])
            if stored and stored.call.answered < call.sent and not _may_be_gone(history, call):
                yield f"{history.cite(call)} gave 404, after {history.cite(stored.call)} stored it"


def _may_be_gone(history: History, call: Call) -> bool:
    """Output goes with its peer if its attempt was lost, or if the result has it only there."""
    named = re.search(r"output of attempt (\d+)", str(call.reply))
    task = history.finished.get(call.path.split("/")[3])
    if not (named and task and is_witness(history.request(task))):
        return False
    result = task["result"]
    recorded = task["state"] in ("succeeded", "failed") and result["attempt"] == int(named[1])
    return not recorded or result.get("long_output", {}).get("place") == "peer"


def expiry_is_on_time(history: History) -> Iterator[str]:
    """An `aged` lane's tasks are kept for as long as the mark says, and never run again."""
    for mark in history.marks("aged"):
        yield from _expiry_is_on_time(history, mark)


def _expiry_is_on_time(history: History, aged: Mark) -> Iterator[str]:
    """The tasks ended between the mark's `since` and its own time."""
    lanes, kept_s = aged.data["lanes"], aged.data["kept_s"]

    def spent_s(kind: str, until: float) -> float:
        spans = (min(mark.at, until) - mark.data["since"] for mark in history.marks(kind))
        return float(sum(max(0.0, span) for span in spans))

    def too_early(at: float) -> bool:
        most_s = at - aged.data["since"] - spent_s("stood-still", at)
        gaps = sum(mark.data["since"] < at for mark in history.marks("disturbed"))
        return bool(most_s + gaps * LONGEST_TICK_S < kept_s)

    def too_late(at: float) -> bool:
        return bool(at - aged.at - spent_s("disturbed", at) > kept_s * 8 / 7)

    ids = set()
    for first, *again in history.submissions.values():
        if first.request["lane"] in lanes:
            ids.add(first.id)
            for repeat in again:
                if repeat.status == "accepted" and too_early(repeat.call.answered):
                    yield f"{history.cite(repeat.call)} had forgotten the key of task {first.id}"
    for call in history.calls:
        if call.method == "GET" and call.path.removeprefix("/v1/tasks/") in ids:
            early = call.status == 404 and too_early(call.answered)
            if early or (call.status == 200 and too_late(call.sent)):
                yield f"{history.cite(call)} gave {call.status} after {call.sent - aged.at:.0f} s"
    for id, count in Counter(e.id for e in history.effects if e.phase == "start").items():
        if id in ids and count > 1:
            yield f"task {id} started {count} times"
