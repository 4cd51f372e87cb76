"""One key is one task with one result, whoever is asked and however."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from blackbox.checks.overlap import regressions
from blackbox.history import History, Sighting
from blackbox.record import Call
from blackbox.tasks import is_in_feed


def one_id_for_each_key(history: History) -> Iterator[str]:
    pairs = {(s.task["key"], s.task["id"]) for s in history.all_sightings}
    pairs |= {(effect.key, effect.id) for effect in history.effects}
    pairs |= {(key, s.id) for key, tries in history.submissions.items() for s in tries if s.id}
    ids, keys = defaultdict(list), defaultdict(list)
    for key, id in sorted(pairs):
        ids[key].append(id)
        keys[id].append(key)
    for key, named in ids.items():
        if len(named) > 1 and not history.may_forget(history.first_try(key).request["lane"]):
            yield f"key {key} became the tasks {named}"
    for id, named in keys.items():
        if len(named) > 1:
            yield f"id {id} was given to the keys {named}"


def repeats_are_recognised(history: History) -> Iterator[str]:
    for key, tries in history.submissions.items():
        original = tries[0].request
        if history.may_forget(original["lane"]):
            continue
        for this in tries:
            others = [t for t in tries if t is not this and t.call.sent < this.call.answered]
            stored_before = any(t.id and t.call.answered < this.call.sent for t in others)
            maybe_stored = any(t.status not in ("refused", "rejected") for t in others)
            wrong = {
                "accepted": stored_before,
                "duplicate": this.request != original or not maybe_stored,
                "conflict": this.request == original,
            }
            if wrong.get(this.status):
                earlier = [t.status for t in others]
                yield f"{history.cite(this.call)} called key {key} {this.status}, after {earlier}"


def one_result_everywhere(history: History) -> Iterator[str]:
    for id, sightings in history.sightings.items():
        ended = [sighting for sighting in sightings if "result" in sighting.task]
        if other := next((s for s in ended if s.task != ended[0].task), None):
            yield (
                f"task {id}: {history.cite(ended[0].call)} gave {ended[0].task}, "
                f"but {history.cite(other.call)} gave {other.task}"
            )


def _progress(sighting: Sighting) -> float:
    """A task waits, runs attempt 1, may wait again, runs attempt 2, and so on, and ends."""
    task = sighting.task
    if "result" in task:
        return math.inf
    return float(task["attempts"]) + (0.5 if task["state"] == "waiting" else 0)


def _was_handed_back(history: History, earlier: Sighting, later: Sighting) -> bool:
    """A claim that had not started by the later read is no attempt, and may be taken back."""
    task, attempt = earlier.task, earlier.task["attempts"]
    one_back = later.task["attempts"] == attempt - 1 and later.task["state"] == "waiting"
    starts = [s.at for s in history.starts.get(task["key"], []) if s.attempt == attempt]
    result = history.finished.get(task["id"], {}).get("result", {})
    if result.get("attempt") == attempt and "started_at_ms" in result and history.true_clocks:
        starts.append(result["started_at_ms"] / 1000)
    unstarted = all(at > later.call.sent for at in starts)
    return task["state"] == "running" and one_back and unstarted


def reads_never_go_back(history: History) -> Iterator[str]:
    def show(s: Sighting) -> str:
        return f"{s.task['state']} with {s.task['attempts']} attempts ({history.cite(s.call)})"

    for id, sightings in history.sightings.items():
        for earlier, later in regressions(sightings, lambda s: s.call, _progress):
            if not _was_handed_back(history, earlier, later):
                yield f"task {id} was {show(earlier)}, and then {show(later)}"


def feed_exactly_once(history: History) -> Iterator[str]:
    followers: dict[str, list[Call]] = defaultdict(list)
    for call in history.calls:
        if call.path == "/v1/results" and call.actor.startswith("feed"):
            followers[call.actor].append(call)
    for name, calls in followers.items():
        query = calls[0].query
        for call in calls:
            if 400 <= call.status < 500 and call.status != 429:
                yield f"{name}: {history.cite(call)} rejected a fresh cursor: {call.reply}"
        tasks = [task for call in calls if call.status == 200 for task in call.reply["tasks"]]
        counts = Counter(task["id"] for task in tasks if not history.may_forget(task["lane"]))
        for task in tasks:
            if "result" not in task or not is_in_feed(task, query):
                yield f"{name} was given {task}"
        for id, count in counts.items():
            if count > 1:
                yield f"{name} was given task {id} {count} times"
        for id, task in history.finished.items():
            if id not in counts and is_in_feed(task, query):
                yield f"{name} was never given task {id}"


def cancel_gives_result(history: History) -> Iterator[str]:
    cancels = [call for call in history.calls if call.path.endswith("/cancel")]
    for call in cancels:
        if call.status == 200 and call.path.startswith("/v1/tasks/") and "result" not in call.reply:
            yield f"{history.cite(call)} left the task {call.reply['state']}"
    ids = {call.path.split("/")[3] for call in cancels}
    jobs = [call.body for call in cancels if call.path == "/v1/jobs/cancel"]
    for id, task in history.finished.items():
        asked = id in ids or {"lane": task["lane"], "job": task.get("job")} in jobs
        if task["state"] == "cancelled" and not asked:
            yield f"task {id} was cancelled, and nobody asked"


def jobs_add_up(history: History) -> Iterator[str]:
    """At the end, each job's counts are those of its tasks' results."""
    states = ("waiting", "running", "succeeded", "failed", "cancelled", "lost")
    results = Counter(
        (task["lane"], task["job"], task["state"])
        for task in history.finished.values()
        if "job" in task
    )
    for call in history.closing_replies("/v1/jobs"):
        counts = {
            (job["lane"], job["job"], state): job[state]
            for job in call.reply["jobs"]
            for state in states
            if job["job"].startswith(history.prefix) and not history.may_forget(job["lane"])
        }
        for entry in sorted({*counts, *results}):
            if counts.get(entry, 0) != results[entry]:
                yield f"{entry}: the job counts {counts.get(entry, 0)}, the feed {results[entry]}"
