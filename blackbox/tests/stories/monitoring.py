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


def _charges(s: Sample, *rows: tuple[int, int]) -> None:
    reply = {"rows": [{"lane": "a", "tasks": tasks, "charged_ms": ms} for tasks, ms in rows]}
    s.call(196, "GET /v1/charges", reply, actor=AUDITOR, by="job")


@allowed
def charges_are_split_among_jobs(s: Sample) -> None:
    s.run(2, "a", 10, 12)
    _charges(s, (1, 2000), (1, 1000))


@breaks("charges_add_up")
def charge_is_short(s: Sample) -> None:
    _charges(s, (1, 999))


@breaks("charges_add_up")
def task_is_counted_twice(s: Sample) -> None:
    _charges(s, (1, 1000), (1, 0))


def _list(s: Sample, times: int) -> None:
    s.call(196, "GET /v1/tasks", {"tasks": [s.task] * times}, actor=AUDITOR)


@allowed
def task_is_listed(s: Sample) -> None:
    _list(s, 1)


@breaks("listing_has_every_task")
def task_is_not_listed(s: Sample) -> None:
    _list(s, 0)


@breaks("listing_has_every_task")
def task_is_listed_twice(s: Sample) -> None:
    _list(s, 2)


@breaks("only_faulty_peers_are_blamed")
def sound_peer_is_blamed(s: Sample) -> None:
    troubles = [{"host": "peer1", "what": "fails tasks of lane a that succeed on other peers"}]
    s.call(5, "GET /v1/status", {"slots": 4, "lanes": [], "troubles": troubles})
