"""Planted violations of the five promises, and the near misses that must pass."""

from blackbox import record
from blackbox.record import AUDITOR
from tests.planted import allowed, breaks
from tests.sample import TREE, URL, Sample, request, unfinished


@allowed
def nothing_planted(s: Sample) -> None:
    pass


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


@breaks("accepted_gets_result")
def accepted_and_dropped(s: Sample) -> None:
    s.submit(5, request(2), "accepted", "t2")


@breaks("refused_never_runs")
def refused_and_run(s: Sample) -> None:
    s.submit(5, request(2), "refused")
    s.effect("start", 2, 1, "peer1", 6)


@allowed
def unknown_then_refused_and_run(s: Sample) -> None:
    s.submit(5, request(2), "unknown")
    s.submit(6, request(2), "refused")
    s.effect("start", 2, 1, "peer1", 7)


@breaks("minority_refuses")
def minority_accepts(s: Sample) -> None:
    s.submit(11, request(3), "refused")
    s.run(2, "a", 30, 31, sent=11)
    s.mark("minority", 20, since=10, urls=[URL])


@breaks("minority_refuses")
def minority_stays_unsure(s: Sample) -> None:
    s.submit(11, request(2), "refused")
    s.submit(18, request(3), "unknown")
    s.mark("minority", 20, since=10, urls=[URL])


@breaks("no_false_not_found")
def stored_and_not_found(s: Sample) -> None:
    s.call(5, "GET /v1/tasks/t1", {"error": {}}, status=404)


@breaks("one_id_for_each_key")
def key_becomes_two_tasks(s: Sample) -> None:
    s.submit(1, request(1), "accepted", "t9")


@breaks("one_id_for_each_key")
def id_used_again(s: Sample) -> None:
    s.submit(5, request(2), "accepted", "t1")


@breaks("repeats_are_recognised")
def accepted_again(s: Sample) -> None:
    s.submit(5, request(1), "accepted", "t1")


@breaks("repeats_are_recognised")
def clash_taken_for_a_duplicate(s: Sample) -> None:
    s.submit(5, request(1, exit_code=3), "duplicate", "t1")


@breaks("repeats_are_recognised")
def duplicate_of_a_refusal(s: Sample) -> None:
    s.submit(5, request(2), "refused")
    s.submit(6, request(2), "duplicate", "t2")


@allowed
def repeat_and_clash(s: Sample) -> None:
    s.submit(5, request(1), "duplicate", "t1")
    s.submit(6, request(1, exit_code=3), "conflict")


@breaks("one_result_everywhere")
def cancel_and_run_both_win(s: Sample) -> None:
    s.call(2.9, "POST /v1/tasks/t1/cancel", s.task | {"state": "cancelled"})


@breaks("reads_never_go_back")
def finished_then_running(s: Sample) -> None:
    s.call(5, "GET /v1/tasks/t1", unfinished(s.task, "running", 1))


@breaks("reads_never_go_back")
def running_then_never_started(s: Sample) -> None:
    s.call(2.1, "GET /v1/tasks/t1", unfinished(s.task, "running", 1))
    s.call(2.5, "GET /v1/tasks/t1", unfinished(s.task, "waiting", 0))


@allowed
def overlapping_reads_differ(s: Sample) -> None:
    s.call(3.05, "GET /v1/tasks/t1", unfinished(s.task, "running", 1))


@breaks("feed_exactly_once")
def fed_twice(s: Sample) -> None:
    s.call(5, "GET /v1/results", {"tasks": [s.task]}, actor="feed")


@breaks("feed_exactly_once")
def never_fed(s: Sample) -> None:
    s.call(191, "GET /v1/results", {"tasks": []}, actor="feed-2")


@breaks("cancel_gives_result")
def cancel_does_nothing(s: Sample) -> None:
    s.call(2.5, "POST /v1/tasks/t1/cancel", unfinished(s.task, "running", 1))


@breaks("cancel_gives_result")
def cancelled_unasked(s: Sample) -> None:
    s.task["state"] = "cancelled"


@breaks("jobs_add_up")
def job_forgets_a_task(s: Sample) -> None:
    s.run(2, "a", 5, 6, job="kj")["job"] = "kj"
    s.call(195, "GET /v1/jobs", {"jobs": []}, actor=AUDITOR)


@breaks("result_is_true")
def output_of_another_task(s: Sample) -> None:
    s.task["result"]["output"] = "t2 k2 1\n"


@breaks("result_is_true")
def result_without_a_run(s: Sample) -> None:
    s.events = [e for e in s.events if not isinstance(e, record.Effect)]


@breaks("attempt_starts_once")
def one_attempt_on_two_peers(s: Sample) -> None:
    s.effect("start", 1, 1, "peer2", 2.5)


@breaks("second_start_needs_loss")
def rerun_for_no_reason(s: Sample) -> None:
    s.run(2, "a", 10, 11, attempt=2)


@breaks("second_start_needs_loss")
def rerun_as_another_peer_dies(s: Sample) -> None:
    s.effect("start", 2, 1, "peer1", 48)
    s.run(2, "a", 51, 52, attempt=2)


@allowed
def rerun_after_removal(s: Sample) -> None:
    s.effect("start", 2, 1, "peer2", 48)
    s.run(2, "a", 51, 52, attempt=2)


def _second_attempt(s: Sample, full: str, filled_at: float = 5) -> None:
    """An at-most-once command is given to p2, and then runs on p1."""
    s.mark("fill", filled_at, host=full)
    s.run(2, "a", 10, 11, attempt=2, at_most_once=True)["peers"] = ["p2", "p1"]


@allowed
def full_disk_hands_back(s: Sample) -> None:
    _second_attempt(s, full="peer2")


@breaks("at_most_once")
def full_disk_hands_back_what_started(s: Sample) -> None:
    s.effect("start", 2, 1, "peer2", 9)
    _second_attempt(s, full="peer2")


@breaks("second_start_needs_loss")
def sound_disk_hands_back(s: Sample) -> None:
    _second_attempt(s, full="peer1")


@breaks("second_start_needs_loss")
def handed_back_before_the_disk_filled(s: Sample) -> None:
    _second_attempt(s, full="peer2", filled_at=20)


@breaks("second_start_needs_loss")
def full_disk_excuses_no_extra_retry(s: Sample) -> None:
    s.mark("fill", 5, host="peer2")
    s.effect("start", 2, 1, "peer2", 8)
    s.effect("start", 2, 2, "peer2", 9)
    s.run(2, "a", 10, 11, attempt=3, exit_code=3, retries=1)["peers"] = ["p2", "p2", "p1"]


@breaks("at_most_once")
def at_most_once_rerun(s: Sample) -> None:
    s.effect("start", 2, 1, "peer2", 48)
    s.run(2, "a", 51, 52, attempt=2, at_most_once=True)


@breaks("at_most_once")
def ordinary_task_lost(s: Sample) -> None:
    s.run(2, "a", 48, 52)["state"] = "lost"


@breaks("retries_are_used")
def retry_skipped(s: Sample) -> None:
    s.run(2, "a", 5, 6, exit_code=3, retries=1)


@breaks("nothing_reruns")
def rerun_after_a_drain(s: Sample) -> None:
    s.mark("orderly", 1)
    s.effect("start", 2, 1, "peer2", 48)
    s.run(2, "a", 51, 52, attempt=2)


@breaks("slots_not_exceeded")
def three_runs_on_two_slots(s: Sample) -> None:
    s.run(2, "a", 2, 3)
    s.run(3, "a", 2.5, 3)


def _two_lanes(s: Sample, b_from: float) -> None:
    s.run(2, "a", 10, 20)
    s.run(3, "b", b_from, 20)
    s.run(4, "a", 21, 22)
    s.run(5, "b", 21, 22)
    s.mark("backlogged", 20, since=10, tree=TREE)


@breaks("shares_follow_weights")
def six_percent_short(s: Sample) -> None:
    _two_lanes(s, b_from=11.15)


@allowed
def four_percent_short(s: Sample) -> None:
    _two_lanes(s, b_from=10.8)


@breaks("views_agree")
def two_views_of_one_epoch(s: Sample) -> None:
    s.view(51, 2, "p2")


@breaks("views_agree")
def removed_peer_returns(s: Sample) -> None:
    s.view(60, 3, "p1", "p2")


@breaks("removed_is_fenced")
def removed_peer_records_a_result(s: Sample) -> None:
    s.run(2, "a", 48, 60, peer="p2")


@breaks("cut_off_peer_freezes")
def cut_off_peer_runs_on(s: Sample) -> None:
    s.run(2, "a", 9, 22)
    s.mark("cut-off", 25, since=10, hosts=["peer1"])


@breaks("holdings_return")
def removed_peer_holds_on(s: Sample) -> None:
    s.audit(111, holders=[{"peer": "p2", "role": "worker", "held_ms": 500}])


@breaks("failover_is_quick")
def slow_failover(s: Sample) -> None:
    s.mark("failover", 10, lanes=["a"])
    s.run(2, "a", 13.1, 14, sent=10.5)


@allowed
def quick_failover(s: Sample) -> None:
    s.mark("failover", 10, lanes=["a"])
    s.run(2, "a", 12.9, 14, sent=10.5)


@breaks("peers_stay_up")
def peer_stops_itself(s: Sample) -> None:
    s.mark("exit", 10, host="peer1", code=1, allowed=False, log="")


@breaks("caps_hold")
def two_runs_under_a_cap_of_one(s: Sample) -> None:
    s.run(2, "b", 5, 7)
    s.run(3, "b", 6, 8)


@breaks("paused_lane_waits")
def start_while_paused(s: Sample) -> None:
    s.mark("paused", 5, since=1, lane="a")


@breaks("tree_applies_whole")
def half_a_change(s: Sample) -> None:
    s.call(5, "PUT /v1/lanes", {}, {"lanes": {"a": {"weight": 5}, "b": {"weight": 7}}})
    s.call(6, "GET /v1/lanes", {"lanes": {"a": {"weight": 5}, "b": {"weight": 1, "cap": 1}}})


@breaks("no_internal_error")
def server_error(s: Sample) -> None:
    s.call(5, "GET /v1/status", {"error": {}}, status=500)


@breaks("expectations_held")
def damage_not_named(s: Sample) -> None:
    s.mark("expectation", 5, promise="damage", held=False, what="peer1 names it")


@breaks("run_was_whole")
def record_cut_short(s: Sample) -> None:
    s.events.pop()
