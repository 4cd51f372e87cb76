"""What the peers tell Prometheus and operators, against the ledger and the pool's size."""

import math
from collections.abc import Iterator

from blackbox.history import History
from blackbox.metrics import series
from blackbox.record import Call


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
    audited = {call.reply["spent_ms"] for call in history.closing_replies("/v1/ledger")}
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
