"""Planted violations of what the rest of the manual promises, and near misses that must pass."""

from blackbox.record import AUDITOR, Effect, Json
from blackbox.timing import DAY_S
from blackbox.tree import with_settings
from tests.planted import allowed, breaks
from tests.sample import TREE, Sample, request, unfinished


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


def _age(s: Sample, days: int) -> None:
    s.mark("clock", 10, host="peer1", ahead_s=days * DAY_S, timers=True)
    s.mark("aged", 30, lanes=["a"])
    s.run(9, "b", 40, 41)


@breaks("expiry_is_on_time")
def result_goes_early(s: Sample) -> None:
    _age(s, 6)
    s.fail(20, "GET /v1/tasks/t1", 404)


@breaks("expiry_is_on_time")
def key_goes_early(s: Sample) -> None:
    _age(s, 6)
    s.submit(20, request(1), "accepted", "t5")


@breaks("expiry_is_on_time")
def result_stays_for_good(s: Sample) -> None:
    _age(s, 9)
    s.call(20, "GET /v1/tasks/t1", s.task)


@breaks("expiry_is_on_time")
def expired_task_runs_again(s: Sample) -> None:
    _age(s, 9)
    s.effect("start", 1, 1, "peer1", 20)


@allowed
def result_goes_in_time(s: Sample) -> None:
    _age(s, 7)
    s.fail(20, "GET /v1/tasks/t1", 404)


@breaks("ends_as_foretold")
def time_limit_ignored(s: Sample) -> None:
    s.mark("foretold", 0, key="k1", state="failed")


@breaks("ends_as_foretold")
def cut_output_not_marked(s: Sample) -> None:
    s.mark("foretold", 0, key="k1", state="succeeded", output="were cut")


@breaks("no_process_outlives")
def child_outlives_its_task(s: Sample) -> None:
    s.effect("beat", 1, 1, "peer1", 5.5)


@breaks("no_process_outlives")
def task_outlives_its_peer(s: Sample) -> None:
    s.mark("kill", 10, host="peer2")
    s.effect("start", 2, 1, "peer2", 9)
    s.effect("beat", 2, 1, "peer2", 12.5)
    s.run(2, "a", 51, 52, attempt=2)


@breaks("second_start_needs_loss")
def handed_back_after_the_disk_was_freed(s: Sample) -> None:
    s.mark("fill", 5, host="peer2")
    s.mark("free", 6, host="peer2")
    s.run(2, "a", 10, 11, sent=9, attempt=2)["peers"] = ["p2", "p1"]


@breaks("nothing_reruns")
def drain_costs_an_attempt(s: Sample) -> None:
    s.mark("orderly", 5)
    s.run(2, "a", 51, 52, attempt=2)


@breaks("lanes_get_their_due")
def slot_idles(s: Sample) -> None:
    s.mark("due", 3.1, since=2, slots={"a": 1})


@allowed
def slot_is_used(s: Sample) -> None:
    s.mark("due", 3, since=2, slots={"a": 1})


def _usage(s: Sample, received_ms: int) -> None:
    lanes = [{"lane": "a", "received_ms": [received_ms]}]
    s.call(196, "GET /v1/usage", {"lanes": lanes}, actor=AUDITOR)


@breaks("usage_is_what_ran")
def usage_forgotten(s: Sample) -> None:
    _usage(s, 940)


@allowed
def usage_kept(s: Sample) -> None:
    _usage(s, 1000)


def _rerun_at(s: Sample, at: float) -> None:
    s.mark("kill", 10, host="peer2")
    s.mark("dead", 10, hosts=["peer2"])
    s.effect("start", 2, 1, "peer2", 9)
    s.run(2, "a", at, at + 1, attempt=2)


@breaks("reruns_are_prompt")
def late_rerun(s: Sample) -> None:
    _rerun_at(s, 31)


@allowed
def prompt_rerun(s: Sample) -> None:
    _rerun_at(s, 25)


@breaks("healthy_peers_stay")
def removed_for_nothing(s: Sample) -> None:
    s.view(60, 3)


@breaks("strangers_stay_out")
def stranger_admitted(s: Sample) -> None:
    s.mark("stranger", 0, address="10.0.0.2:7400", flaw="a wrong key")


@breaks("peers_stay_up")
def drain_ends_in_an_error(s: Sample) -> None:
    s.mark("exit", 50, host="peer2", code=1, allowed=True, log="")


def _lower_cap(s: Sample, second_start: float) -> None:
    """The cap is 2 from 5 s, and 1 again from 10 s. One task runs from 6 s to 20 s."""
    s.call(5, "PUT /v1/lanes", {}, with_settings(TREE, "b", cap=2))
    s.call(10, "PUT /v1/lanes", {}, TREE)
    s.run(2, "b", 6, 20)
    s.run(3, "b", second_start, 20)


@breaks("caps_hold")
def start_above_a_lowered_cap(s: Sample) -> None:
    _lower_cap(s, second_start=11.5)


@allowed
def running_tasks_stay_above_a_lowered_cap(s: Sample) -> None:
    _lower_cap(s, second_start=7)


@allowed
def old_cap_holds_across_a_cut(s: Sample) -> None:
    s.mark("cut", 9, links=[["peer1", "peer2"]])
    s.mark("healthy", 12)
    _lower_cap(s, second_start=11.5)


@breaks("caps_hold")
def old_cap_outlasts_the_cut(s: Sample) -> None:
    s.mark("cut", 9, links=[["peer1", "peer2"]])
    s.mark("healthy", 12)
    _lower_cap(s, second_start=13.5)


@breaks("needs_are_met")
def runs_without_its_label(s: Sample) -> None:
    s.run(2, "a", 5, 6, needs=["gpu"])


def _in_order(s: Sample, later_sent: float, later_priority: int) -> None:
    s.mark("ordered", 0, lane="b")
    s.run(2, "b", 5, 6, sent=2)
    s.run(3, "b", 7, 8, sent=later_sent, priority=later_priority)


@breaks("order_is_kept")
def higher_priority_waits(s: Sample) -> None:
    _in_order(s, later_sent=3, later_priority=1)


@breaks("order_is_kept")
def older_task_waits(s: Sample) -> None:
    _in_order(s, later_sent=1, later_priority=0)


@allowed
def older_task_of_lower_priority_waits(s: Sample) -> None:
    _in_order(s, later_sent=1, later_priority=-1)


@breaks("starts_in_time")
def starved(s: Sample) -> None:
    s.mark("prompt", 1, keys=["k1"], within_s=0.9)


def _spread(s: Sample, zones: str) -> None:
    members = {f"p{number}": {"zone": zone} for number, zone in enumerate(zones)}
    s.mark("spread", 5, members=members, replicas=[["p0", "p1", "p2"]])


@breaks("copies_are_spread")
def two_copies_in_a_zone(s: Sample) -> None:
    _spread(s, "aab")


@breaks("copies_are_spread")
def newcomer_holds_nothing(s: Sample) -> None:
    _spread(s, "abcd")


@allowed
def a_copy_in_each_zone(s: Sample) -> None:
    _spread(s, "abc")


@breaks("errors_are_explained")
def no_time_to_retry(s: Sample) -> None:
    s.fail(5, "GET /v1/ledger", 503, retry_after=None)


@breaks("errors_are_explained")
def no_cause(s: Sample) -> None:
    s.call(5, "GET /v1/ledger", {"text": ""}, status=400)


@breaks("errors_are_explained")
def refusal_under_200(s: Sample) -> None:
    s.call(5, "POST /v1/tasks", {"tasks": [{"status": "refused"}]}, {"tasks": [request(2)]})


def _team_reads(s: Sample, lane: str, path: str, reply: Json) -> None:
    s.call(4, "POST /v1/tokens", {}, {"name": "team", "lane": lane})
    s.call(10, f"GET {path}", reply, actor="team")


@breaks("tokens_keep_to_their_lanes")
def foreign_task(s: Sample) -> None:
    _team_reads(s, "b", "/v1/tasks/t1", s.task)


@breaks("tokens_keep_to_their_lanes")
def foreign_usage(s: Sample) -> None:
    _team_reads(s, "b", "/v1/usage", {"lanes": [{"lane": "a"}]})


@breaks("tokens_keep_to_their_lanes")
def revoked_token_works(s: Sample) -> None:
    s.call(5, "DELETE /v1/tokens/team", {})
    _team_reads(s, "a", "/v1/tasks/t1", s.task)


@allowed
def own_task(s: Sample) -> None:
    _team_reads(s, "a", "/v1/tasks/t1", s.task)


def _steps_back(s: Sample, at: float) -> None:
    s.call(at, "GET /v1/tasks/t1", unfinished(s.task, "running", 1))
    s.call(at + 0.2, "GET /v1/tasks/t1", unfinished(s.task, "waiting", 0))


@allowed
def claim_handed_back_unstarted(s: Sample) -> None:
    _steps_back(s, 1.2)


@breaks("reads_never_go_back")
def started_attempt_is_forgotten(s: Sample) -> None:
    _steps_back(s, 2.2)


@breaks("feed_exactly_once")
def jobs_feed_skips_a_result(s: Sample) -> None:
    s.run(2, "a", 5, 6, job="j")["job"] = "j"
    s.call(100, "GET /v1/results", {"tasks": [], "next": "end"}, actor="feed-of-job", job="j")


@allowed
def jobs_feed_passes_over_others(s: Sample) -> None:
    s.call(100, "GET /v1/results", {"tasks": [], "next": "end"}, actor="feed-of-job", job="j")


def _reuse_expired_key(s: Sample) -> None:
    """The peer that ran task 1 is killed, and then runs a new task under the same key."""
    _age(s, 9)
    s.mark("kill", 15, host="peer1")
    s.submit(20, request(1), "accepted", "t5")
    s.events.append(Effect("start", "t5", "k1", 1, "peer1", 21))


@allowed
def expired_key_is_used_again(s: Sample) -> None:
    _reuse_expired_key(s)


@breaks("no_process_outlives")
def expired_task_lives_on_beside_its_successor(s: Sample) -> None:
    _reuse_expired_key(s)
    s.effect("beat", 1, 1, "peer1", 22)


def _synthetic_steps_back(s: Sample, at: float, *logged: str) -> None:
    """It is claimed at p2, and in the end runs on p1 from 10 s."""
    task = s.sleep(2, 10, 11, logged=[(1, peer) for peer in logged])
    s.call(at, "GET /v1/tasks/t2", unfinished(task, "running", 1) | {"peers": ["p2"]})
    s.call(at + 0.2, "GET /v1/tasks/t2", unfinished(task, "waiting", 0))


@allowed
def synthetic_claim_handed_back_unstarted(s: Sample) -> None:
    _synthetic_steps_back(s, 5, "p1")


@breaks("reads_never_go_back")
def synthetic_start_is_forgotten(s: Sample) -> None:
    _synthetic_steps_back(s, 5, "p2", "p1")


@breaks("reads_never_go_back")
def synthetic_task_waits_while_it_runs(s: Sample) -> None:
    _synthetic_steps_back(s, 10.2, "p1")


@breaks("starts_are_logged")
def empty_logs_clear_nobody(s: Sample) -> None:
    _synthetic_steps_back(s, 5)


@breaks("attempt_starts_once")
def synthetic_attempt_on_two_peers(s: Sample) -> None:
    s.sleep(2, 10, 11, logged=[(1, "p2"), (1, "p1")])


@breaks("synthetic_restart_needs_loss")
def synthetic_rerun_as_another_peer_dies(s: Sample) -> None:
    s.sleep(2, 51, 52, logged=[(1, "p1"), (2, "p1")], attempt=2)


@allowed
def synthetic_rerun_after_removal(s: Sample) -> None:
    s.sleep(2, 51, 52, logged=[(1, "p2"), (2, "p1")], attempt=2)


def _spin(s: Sample, beats: list[float], until: float = 40, idle_s: float = 0) -> None:
    s.run(2, "a", 5, 45)
    for at in beats:
        s.effect("beat", 2, 1, "peer1", at)
    s.mark("saturated", until, since=10, spinners=["t2"], idle_s=idle_s)


@allowed
def spinner_outlasts_the_window(s: Sample) -> None:
    _spin(s, [9, 41])


@breaks("cpus_were_saturated")
def spinner_never_spins(s: Sample) -> None:
    _spin(s, [])


@breaks("cpus_were_saturated")
def spinner_starts_late(s: Sample) -> None:
    _spin(s, [30, 41])


@breaks("cpus_were_saturated")
def spinner_ends_early(s: Sample) -> None:
    _spin(s, [9, 20])


@breaks("cpus_were_saturated")
def too_short_for_a_removal(s: Sample) -> None:
    _spin(s, [9, 41], until=24)


@breaks("cpus_were_saturated")
def cpus_idle_under_the_spinners(s: Sample) -> None:
    _spin(s, [9, 41], idle_s=3)


def _flood(s: Sample, b_spent_ms: int, b_waiting: int = 1) -> None:
    for at, a_ms, b_ms in ((11, 0, 0), (19, 1000, b_spent_ms)):
        s.audit(at, lanes={"a": {"spent_ms": a_ms}, "b": {"spent_ms": b_ms}})
    for lane, waiting in (("a", 1), ("b", b_waiting)):
        s.call(15, "GET /v1/jobs", {"jobs": [{"waiting": waiting}]}, lane=lane)
    s.mark("flooded", 20, since=10, shares={"a": 0.5, "b": 0.5})


@breaks("floods_follow_weights")
def flood_six_percent_short(s: Sample) -> None:
    _flood(s, 885)


@allowed
def flood_four_percent_short(s: Sample) -> None:
    _flood(s, 920)


@breaks("floods_follow_weights")
def flood_runs_dry(s: Sample) -> None:
    _flood(s, 1000, b_waiting=0)


@allowed
def flood_is_held_up_on_its_way_in(s: Sample) -> None:
    _flood(s, 1000, b_waiting=0)
    s.mark("offered", 16, lane="b", since=14)


@breaks("floods_follow_weights")
def flood_is_never_audited(s: Sample) -> None:
    s.mark("flooded", 20, since=10, shares={"a": 1})


def _lose_shard(s: Sample, spent_ms: int, unreachable: list[int]) -> None:
    """1,500 ms were minted before the loss."""
    s.audit(5)
    s.audit(20, minted_ms=9000, spent_ms=spent_ms, unreachable_shards=unreachable)
    s.mark("frozen", 30, since=10)


@allowed
def live_shards_spend_new_allowance(s: Sample) -> None:
    _lose_shard(s, 1600, unreachable=[3])


@breaks("frozen_allowance_is_replaced")
def live_shards_run_dry(s: Sample) -> None:
    _lose_shard(s, 1400, unreachable=[3])


@breaks("frozen_allowance_is_replaced")
def lost_shard_goes_unnamed(s: Sample) -> None:
    _lose_shard(s, 1600, unreachable=[])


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
