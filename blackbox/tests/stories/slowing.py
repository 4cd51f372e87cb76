"""Stories for `checks/slowing.py`."""

from blackbox.record import Json, Pause
from blackbox.tree import with_settings
from tests.planted import allowed, breaks
from tests.sample import TREE, Sample, unfinished
from tests.stories.witnesses import witness


def _call_loan(s: Sample, speed: float = 0.5, **options: Json) -> Json:
    """Two borrowers fill p1 from 10 s to 22 s, and make way for a task of `b` from 12 s to 20 s."""
    s.call(0, "GET /v1/status", {"slots": 2, "lanes": []})
    for number in (3, 2):
        task = s.run(number, "a", 10, 22, **options)
        s.ticks(number, 10, 22)
        s.slow(task, 12, 20, speed)
    s.run(4, "b", 12, 20)
    s.ticks(4, 12, 20)
    return task


@allowed
def loan_is_called(s: Sample) -> None:
    _call_loan(s)


@allowed
def slowed_sleepers_gain(s: Sample) -> None:
    _call_loan(s)
    s.mark("sleepers-due", 20, since=12, slots={"a": 1}, alike=[["a"]])


@breaks("slots_not_exceeded")
def borrowers_keep_too_much(s: Sample) -> None:
    _call_loan(s, speed=0.51)


@breaks("commands_keep_to_slots")
def command_runs_on_after_its_result(s: Sample) -> None:
    _call_loan(s)
    s.run(5, "a", 8, 9)
    s.ticks(5, 8, 15)


@breaks("speeds_are_reported")
def slowing_left_out_of_the_result(s: Sample) -> None:
    _call_loan(s)["result"]["slowed_ms"] = 7000


@breaks("speeds_are_reported")
def mean_speed_is_wrong(s: Sample) -> None:
    _call_loan(s)["result"]["mean_speed"] = 0.7


@breaks("charge_is_time_run")
def charged_as_at_full_speed(s: Sample) -> None:
    env = {"EXIT_CODE": "0", "SLEEP_S": "0", "SPIN": "1"}
    _call_loan(s, env=env)["result"] |= {"charged_ms": 12_000, "cpu_ms": 4000}


@allowed
def charged_for_the_idle_cpu_that_it_used(s: Sample) -> None:
    env = {"EXIT_CODE": "0", "SLEEP_S": "0", "SPIN": "1"}
    _call_loan(s, env=env)["result"] |= {"charged_ms": 12_000, "cpu_ms": 12_000}


@breaks("charge_is_time_run")
def a_slowed_sleep_is_charged_by_its_speed(s: Sample) -> None:
    _call_loan(s, env={"EXIT_CODE": "0", "SLEEP_S": "12"})


def _resume_beside(s: Sample, resumed_end: float) -> None:
    """A task is slowed from 12 s to 20 s for no lane. Another goes on at 12 s."""
    s.call(0, "GET /v1/status", {"slots": 2, "lanes": []})
    s.mark("memory", 0, host="peer1", mb=1024)
    s.suspend(s.run(3, "a", 4, resumed_end), 5, 12)
    task = s.run(2, "a", 10, 22)
    s.slow(task, 12, 20, 0.5)
    task["result"]["slowed_for"] = []


@allowed
def slowed_as_a_task_of_its_own_lane_resumes(s: Sample) -> None:
    _resume_beside(s, 20)


@breaks("slowing_names_its_cause")
def slowed_long_after_the_resumed_task_has_ended(s: Sample) -> None:
    _resume_beside(s, 14)


@breaks("charge_follows_speed")
def slowed_time_is_free(s: Sample) -> None:
    _call_loan(s)["result"]["charged_ms"] = 4000


@breaks("slowing_names_its_cause")
def slowed_for_nobody(s: Sample) -> None:
    _call_loan(s)["result"]["slowed_for"] = []


@breaks("steady_lanes_are_hardly_slowed")
def steady_lanes_slow_each_other(s: Sample) -> None:
    _call_loan(s)
    s.mark("backlogged", 30, since=0, tree={"lanes": {"a": {"weight": 1}}})


@breaks("sure_share_is_never_slowed")
def slowed_within_the_sure_share(s: Sample) -> None:
    s.call(0, "GET /v1/status", {"slots": 4, "lanes": []})
    s.slow(s.run(2, "a", 10, 22), 12, 20, 0.5)


@allowed
def sure_share_is_of_the_peers_that_it_fits(s: Sample) -> None:
    s.call(0, "GET /v1/status", {"slots": 4, "lanes": []})
    s.mark("memory", 0, host="peer2", mb=100)
    for number in (2, 3):
        s.slow(s.run(number, "a", 10, 22, memory_mb=200), 12, 20, 0.5)


def _grow_late(s: Sample, borrower_stood_s: float) -> None:
    s.call(0, "GET /v1/status", {"slots": 2, "lanes": []})
    s.mark("memory", 0, host="peer1", mb=1024)
    s.events.append(Pause("t3", 1, "p1", 41 - borrower_stood_s, 41))
    s.suspend(s.run(2, "a", 10, 70, sent=9), 43, 48)


@allowed
def lender_waits_for_memory_that_it_left_unused(s: Sample) -> None:
    _grow_late(s, borrower_stood_s=30)


@breaks("sure_share_is_never_slowed")
def lender_suspended_for_a_borrower(s: Sample) -> None:
    _grow_late(s, borrower_stood_s=2)


@breaks("borrowers_keep_a_tenth")
def starved_though_its_lane_can_pay(s: Sample) -> None:
    _call_loan(s, speed=0.05)


@breaks("borrowers_keep_a_tenth")
def starved_beside_the_lost_attempt_of_a_plain_task(s: Sample) -> None:
    _call_loan(s, speed=0.05)
    lost = {"attempt": 1, "host": "peer1", "started_at_ms": 5_000, "ended_at_ms": 40_000}
    witness(s, 9, 51, 53, attempt=2)["earlier_attempts"] = [lost]


def _starve_beside_wide_lender(s: Sample, lender_until: float) -> None:
    s.retree(with_settings(TREE, "b", cap=2))
    s.call(0, "GET /v1/status", {"slots": 2, "lanes": []})
    for number in (2, 3):
        s.slow(s.run(number, "a", 10, 22), 12, 20, 0)
    s.run(4, "b", 12, lender_until, slots=2)["result"]["charged_ms"] *= 2


@allowed
def wide_lender_fills_the_peer(s: Sample) -> None:
    _starve_beside_wide_lender(s, lender_until=20)


@breaks("borrowers_keep_a_tenth")
def starved_after_the_wide_lender_has_ended(s: Sample) -> None:
    _starve_beside_wide_lender(s, lender_until=18)


@breaks("no_suspend_is_kept")
def slowed_against_its_wish(s: Sample) -> None:
    _call_loan(s, suspend=False)


@breaks("no_suspend_is_kept")
def shown_as_slowed_against_its_wish(s: Sample) -> None:
    task = s.run(2, "a", 10, 12, suspend=False)
    s.call(11, "GET /v1/tasks/t2", unfinished(task, "running", 1) | {"speed": 0.9})


@breaks("no_suspend_is_kept")
def slowed_against_its_lane(s: Sample) -> None:
    s.retree(with_settings(TREE, "a", suspend=False))
    _call_loan(s)


def _refuse_suspension(s: Sample, slots: int) -> None:
    s.call(0, "GET /v1/status", {"slots": slots, "lanes": []})
    for number in (2, 3):
        s.run(number, "a", 10, 12, suspend=False)


@breaks("no_suspend_keeps_to_sure_share")
def pool_grabbed_by_opting_out(s: Sample) -> None:
    _refuse_suspension(s, slots=2)


@allowed
def sure_share_is_used_in_full(s: Sample) -> None:
    _refuse_suspension(s, slots=3)
