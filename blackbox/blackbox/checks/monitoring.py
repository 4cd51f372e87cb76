"""What the peers tell Prometheus and operators, against the ledger and the pool's size."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator

from blackbox.history import History
from blackbox.metrics import series
from blackbox.record import Call
from blackbox.tasks import is_in_feed


def _by_shard(scrape: Call, name: str) -> dict[str, float]:
    return {labels["shard"]: value for labels, value in series(scrape, f"allot_shard_{name}")}


def metrics_account_for_tasks(history: History) -> Iterator[str]:
    for scrape in history.closing_replies("/metrics"):
        inherited, accepted, results, unfinished = (
            _by_shard(scrape, name)
            for name in (
                "inherited_tasks",
                "accepted_tasks_total",
                "results_total",
                "unfinished_tasks",
            )
        )
        for shard in accepted:
            taken_in = inherited[shard] + accepted[shard]
            if taken_in != (known := results[shard] + unfinished[shard]):
                yield f"{history.cite(scrape)}: shard {shard} took in {taken_in}, and has {known}"


def metrics_agree_with_ledger(history: History) -> Iterator[str]:
    """Judged if nothing was spent meanwhile, and no shard moved out of the scrapes' sight."""
    scrapes = history.closing_replies("/metrics")
    # What a refill has written off belongs to no lane.
    refilled = bool(history.marks("refilled"))
    audited = {
        call.reply["spent_ms"]
        - (call.reply["lanes"].get("(removed)", {}).get("spent_ms", 0) if refilled else 0)
        for call in history.closing_replies("/v1/ledger")
    }
    shards = {shard for scrape in scrapes for shard in _by_shard(scrape, "results_total")}
    counts = {count for scrape in scrapes for _, count in series(scrape, "allot_shards")}
    if not history.own_pool or len(audited) != 1 or counts != {len(shards)}:
        return
    spent_s = {
        (labels["lane"], labels["shard"]): value
        for scrape in scrapes
        for labels, value in series(scrape, "allot_lane_spent_slot_seconds")
    }
    if (spent_ms := round(1000 * math.fsum(spent_s.values()))) not in audited:
        yield f"the lanes' metrics add up to {spent_ms} ms spent, and the ledger to {audited}"


def status_counts_real_slots(history: History) -> Iterator[str]:
    for call in history.replies("/v1/status"):
        if (used := call.reply.get("slots_in_use", 0)) > (slots := call.reply["slots"]):
            yield f"{history.cite(call)} has {used} of {slots} slots in use"


def _lanes_stay(history: History) -> bool:
    """Whether every lane kept its name and its results, and the record has all their tasks."""
    reshaped = any("force" in call.query for call in history.calls if call.method == "PUT")
    partial = history.marks("unrecorded", "flooded", "forced", "aged")
    return history.own_pool and not reshaped and not partial


def charges_add_up(history: History) -> Iterator[str]:
    """By lane, job or submitter, the report has each lane's finished tasks and their charges."""
    due = Counter[tuple[str, str]]()
    for task in history.finished.values():
        due[task["lane"], "tasks"] += 1
        due[task["lane"], "charged_ms"] += task["result"]["charged_ms"]
    # The report begins with an upgrade.
    judged = history.common_clock and _lanes_stay(history) and not history.earlier_release
    for call in history.closing_replies("/v1/charges") if judged else []:
        said = Counter[tuple[str, str]]()
        for row, name in itertools.product(call.reply["rows"], ("tasks", "charged_ms")):
            said[row["lane"], name] += row[name]
        for (lane, name), count in due.items():
            if said[lane, name] != count:
                yield f"by {call.query['by']}, {lane} has {said[lane, name]} {name}, not {count}"


def listing_has_every_task(history: History) -> Iterator[str]:
    """Once all work has ended, the pages of the task list hold each task once, as it ended."""
    pages = history.closing_replies("/v1/tasks")
    if not pages or not _lanes_stay(history):
        return
    listed = Counter((task["id"], task["state"]) for page in pages for task in page.reply["tasks"])
    for id, task in history.finished.items():
        if (times := listed[id, task["state"]]) != 1 and is_in_feed(task, pages[0].query):
            yield f"task {id} is listed {times} times as {task['state']}"


def only_faulty_peers_are_blamed(history: History) -> Iterator[str]:
    """The status says that a peer fails tasks only if some failed there for want of a file."""
    faulty = {effect.host for effect in history.effects if effect.phase == "fail"}
    judged = history.own_pool and not history.earlier_release
    blames = {
        trouble["host"]: f"{history.cite(call)}: {trouble}"
        for call in reversed(history.replies("/v1/status") if judged else [])
        for trouble in call.reply.get("troubles", [])
        if "fails tasks" in trouble["what"] and trouble["host"] not in faulty
    }
    yield from blames.values()
