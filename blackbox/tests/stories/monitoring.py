"""Stories for `checks/monitoring.py`."""

from blackbox.record import AUDITOR
from tests.planted import allowed, breaks
from tests.sample import Sample


def _scrape(s: Sample, results: int = 3, spent_s: float = 1.0) -> None:
    text = f"""allot_shards 1.0
allot_shard_inherited_tasks{{shard="0"}} 1.0
allot_shard_accepted_tasks_total{{shard="0"}} 2.0
allot_shard_results_total{{shard="0"}} {results}
allot_shard_unfinished_tasks{{shard="0"}} 0.0
allot_lane_spent_slot_seconds{{lane="a",shard="0"}} {spent_s}
"""
    s.call(196, "GET /metrics", {"text": text}, actor=AUDITOR)


@allowed
def metrics_add_up(s: Sample) -> None:
    _scrape(s)


@breaks("metrics_account_for_tasks")
def metrics_lose_a_task(s: Sample) -> None:
    _scrape(s, results=2)


@breaks("metrics_agree_with_ledger")
def metrics_lose_a_charge(s: Sample) -> None:
    _scrape(s, spent_s=0.999)


@breaks("status_counts_real_slots")
def more_slots_in_use_than_there_are(s: Sample) -> None:
    s.call(5, "GET /v1/status", {"slots": 4, "slots_in_use": 5, "lanes": []})
