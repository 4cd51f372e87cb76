"""Planted violations of what the rest of the manual promises, and near misses that must pass."""

from blackbox.record import AUDITOR, Json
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
