"""Stories for `checks/conservation.py`."""

from tests.planted import allowed, breaks
from tests.sample import Sample, unfinished


@breaks("never_more_than_minted")
def one_unit_too_many(s: Sample) -> None:
    s.audit(10, held_ms=501)


@breaks("never_more_than_minted")
def overdraft(s: Sample) -> None:
    s.audit(10, holders=[{"peer": "p1", "role": "worker", "held_ms": -1}])


@breaks("spent_only_grows")
def spending_forgotten(s: Sample) -> None:
    s.audit(10)
    s.audit(11, spent_ms=0)


@allowed
def partial_audit(s: Sample) -> None:
    s.audit(10)
    s.audit(11, spent_ms=0, unreachable_shards=[3])


@breaks("final_audit_balances")
def allowance_leaks(s: Sample) -> None:
    s.audit_changes = {"minted_ms": 9999}


@breaks("final_audit_balances")
def audit_never_whole(s: Sample) -> None:
    s.audit_changes = {"unreachable_shards": [3]}


@breaks("each_result_charged_once")
def charged_twice(s: Sample) -> None:
    s.audit_changes = {"lanes": {"a": {"spent_ms": 2000}}}


@breaks("charge_is_time_run")
def charge_doubled_in_the_result(s: Sample) -> None:
    s.task["result"]["charged_ms"] = 2000


@breaks("charge_is_time_run")
def only_the_last_attempt_is_charged(s: Sample) -> None:
    s.run(2, "a", 5, 5.1, attempt=2, exit_code=3, retries=1)


@breaks("charge_is_within_claim")
def charged_for_its_wait(s: Sample) -> None:
    s.call(2.5, "GET /v1/tasks/t1", unfinished(s.task, "waiting", 0))


@breaks("charge_is_within_claim")
def lost_run_is_charged(s: Sample) -> None:
    s.run(2, "a", 49, 50, peer="p2", at_most_once=True)["state"] = "lost"


@breaks("running_is_paid_for")
def runs_with_no_deposit(s: Sample) -> None:
    s.audit(2.5, holders=[{"peer": "p1", "role": "owner", "held_ms": 500}])


@allowed
def runs_with_a_deposit(s: Sample) -> None:
    s.audit(2.5)
