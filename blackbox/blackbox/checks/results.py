"""One key is one task with one result, whoever is asked and however."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from blackbox.checks.overlap import regressions
from blackbox.history import History, Sighting
from blackbox.record import Call, Json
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


def _steps_back(history: History) -> Iterator[tuple[Sighting, Sighting]]:
    for sightings in history.sightings.values():
        yield from regressions(sightings, lambda s: s.call, _progress)


def _looks_handed_back(earlier: Sighting, later: Sighting) -> bool:
    was, now = earlier.task, later.task
    one_back = now["attempts"] == was["attempts"] - 1
    return one_back and (was["state"], now["state"]) == ("running", "waiting")


def _had_not_started(history: History, claim: Json, later: Sighting) -> bool:
    """Only a witness of starts clears a claim: a command's own line, or its peer's log."""
    id, attempt = claim["id"], claim["attempts"]
    if "command" in history.request(claim):
        starts = history.starts.get(claim["key"], [])
        return all(start.at > later.call.sent for start in starts if start.attempt == attempt)
    if id not in history.finished:
        return False
    result = history.finished[id]["result"]
    ran_before = result.get("started_at_ms", math.inf) / 1000 <= later.call.sent
    if result["attempt"] == attempt and ran_before and history.common_clock:
        return False
    # The number is given out again, so the one start that it may have is the next claim's.
    logged = [start.peer for start in history.synthetic_starts[id] if start.attempt == attempt]
    # A finished task lists its peers only if it had several.
    peers = history.finished[id].get("peers") or [result.get("peer")]
    return logged in ([], peers[attempt - 1 : attempt])


def unwitnessed_steps_back(history: History) -> int:
    """In a pool that others run no start can be seen, so these are counted and not judged."""
    return 0 if history.own_pool else sum(_looks_handed_back(*p) for p in _steps_back(history))


def reads_never_go_back(history: History) -> Iterator[str]:
    """A claim that has not started is no attempt, and may be handed back."""

    def show(s: Sighting) -> str:
        return f"{s.task['state']} with {s.task['attempts']} attempts ({history.cite(s.call)})"

    for earlier, later in _steps_back(history):
        started = history.own_pool and not _had_not_started(history, earlier.task, later)
        if started or not _looks_handed_back(earlier, later):
            yield f"task {later.task['id']} was {show(earlier)}, and then {show(later)}"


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
    # The removal of a paused lane cancels what waits in it.
    abandoned = {mark.data["lane"] for mark in history.marks("abandoned")}
    for id, task in history.finished.items():
        asked = id in ids or {"lane": task["lane"], "job": task.get("job")} in jobs
        # `after_is_kept` and `followers_end_as_told` judge those that waited for other jobs.
        asked = asked or not {"after", "after_failure", "after_each"}.isdisjoint(
            history.request(task)
        )
        if task["state"] == "cancelled" and not asked and task["lane"] not in abandoned:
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
