"""Jobs that wait for each other, and jobs that are limited, held or cancelled."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from blackbox.checks.overlap import regressions
from blackbox.history import History
from blackbox.record import Call, Json
from blackbox.tasks import is_witness

ENDED = ("succeeded", "failed")


def _item(task: Json) -> int:
    return int(task["key"].rpartition(":")[2])


def _is_skipped(task: Json) -> bool:
    return bool(task["result"].get("reason", "").startswith("skipped:"))


def _followers(history: History) -> Iterator[tuple[Json, str, list[Json]]]:
    """Each witness that has a condition, with its kind and the tasks that it is about."""
    for task in history.finished.values():
        request = history.request(task)
        for kind in ("after", "after_any", "after_failure") if is_witness(request) else ():
            for job in request.get(kind, []):
                yield task, kind, history.jobs.get(job, [])
        if is_witness(request) and (job := request.get("after_each")):
            earlier = history.jobs.get(job, [])
            yield task, "after_each", [each for each in earlier if _item(each) == _item(task)]


def followers_wait(history: History) -> Iterator[str]:
    """No attempt of an earlier task, even a cancelled one, reports after a follower's start."""
    for task, kind, earlier in _followers(history):
        starts = (start for each in earlier for start in history.starts.get(each["key"], []))
        lasts = [history.lives[start.id, start.attempt][-1] for start in starts]
        for start in history.starts.get(task["key"], [])[:1]:
            for each in earlier:
                if history.first_sent(each) > start.at:
                    yield f"with {kind}, {start} came before {each['key']} was sent"
            for last in (last for last in lasts if last.at > start.at):
                yield f"with {kind}, {start} came {last.at - start.at:.2f} s before {last}"


def followers_end_as_told(history: History) -> Iterator[str]:
    """One runs if its condition is met. Otherwise it never starts, and is cancelled or skipped."""
    for task, kind, earlier in _followers(history):
        succeeded = all(each["state"] == "succeeded" for each in earlier)
        met = {"after_any": True, "after_failure": not succeeded}.get(kind, succeeded)
        cancelled = task["state"] == "cancelled" and task["key"] not in history.starts
        skipped = kind == "after_failure" and not met
        if task["state"] != "succeeded" if met else not cancelled or _is_skipped(task) != skipped:
            yield f"with {kind} on {[each['state'] for each in earlier]}: {task}"


def job_states_are_true(history: History) -> Iterator[str]:
    """A job that reads as ended has all its tasks, ends as they do, and stays so."""
    reads: dict[str, list[tuple[Call, str]]] = defaultdict(list)
    for call in history.replies("/v1/jobs"):
        for job in call.reply["jobs"]:
            tasks = history.jobs.get(job.get("job"), [])
            if tasks and is_witness(history.request(tasks[0])):
                reads[job["job"]].append((call, job["state"]))
    for job, seen in reads.items():
        tasks = history.jobs[job]
        fine = all(task["state"] == "succeeded" or _is_skipped(task) for task in tasks)
        ran = (task for task in tasks if task["state"] in ENDED)
        ends = [effect.at for task in ran for effect in history.recorded_life(task)]
        earliest = max(ends + [history.first_sent(task) for task in tasks])
        for call, state in seen:
            early = state in ENDED and call.answered < earliest
            if early or state in ("unknown", "failed" if fine else "succeeded"):
                yield f"{history.cite(call)}: {job} is {state}, with {[t['state'] for t in tasks]}"
        for was, now in regressions(seen, lambda read: read[0], lambda read: read[1] in ENDED):
            yield f"{job} was {was[1]}, and then {now[1]} in {history.cite(now[0])}"


def items_start_in_order(history: History) -> Iterator[str]:
    """With a limit of 1, all attempts of an item come before any of the next."""
    for job, tasks in history.jobs.items():
        request = history.request(tasks[0])
        if is_witness(request) and request.get("max_running") == 1:
            ran = sorted((task for task in tasks if task["state"] in ENDED), key=_item)
            for task, later in itertools.pairwise(ran):
                if history.starts[later["key"]][0].at < history.recorded_life(task)[-1].at:
                    yield f"in {job}, {later['key']} started before {task['key']} had ended"


def stopped_job_starts_nothing(history: History) -> Iterator[str]:
    """A task that still waits after its job's cancel or hold starts only after a release."""
    orders = [call for call in history.calls if call.path in ("/v1/jobs/cancel", "/v1/jobs/change")]
    for stop in (call for call in orders if call.status == 200 and call.body.get("held", True)):
        if stop.path.endswith("change") and "held" not in stop.body:
            continue
        releases = (c for c in orders if c.body == stop.body | {"held": False})
        until = min((c.sent for c in releases if c.sent > stop.sent), default=math.inf)
        for task in history.jobs.get(stop.body["job"], []):
            seen = (s for s in history.sightings[task["id"]] if s.call.sent > stop.answered)
            had = min((s.task["attempts"] for s in seen), default=math.inf)
            for start in history.starts.get(task["key"], []):
                if start.attempt > had and start.at < until:
                    yield f"{start} came after {history.cite(stop)}"
