"""Stories for `checks/suspension.py`."""

from blackbox.record import Json, Pause
from tests.planted import allowed, breaks
from tests.sample import Sample, unfinished


def _borrower(s: Sample, until: float = 20, **options: Json) -> Json:
    """It runs from 10 s, stands from 12 s, and then runs for 2 s more."""
    s.mark("memory", 0, host="peer1", mb=1024)
    task = s.run(2, "a", 10, until + 2, **options)
    s.suspend(task, 12, until)
    s.ticks(2, 10, 12)
    s.ticks(2, until, until + 2)
    return task


def _owners(s: Sample, start: float, end: float) -> None:
    for number in (3, 4):
        s.run(number, "a", start, end)
        s.ticks(number, start, end)


@allowed
def pause_for_memory(s: Sample) -> None:
    _borrower(s)
    _owners(s, 12, 20)


@breaks("slots_not_exceeded")
def resumed_before_a_slot_is_free(s: Sample) -> None:
    _borrower(s)
    _owners(s, 12, 21)


@breaks("speeds_are_reported")
def pause_left_out_of_the_result(s: Sample) -> None:
    _borrower(s)["result"]["suspended_ms"] = 0


@breaks("speeds_are_reported")
def pause_that_nobody_logged(s: Sample) -> None:
    s.task["result"]["suspended_ms"] = 500


@breaks("speeds_are_reported")
def pause_far_longer_than_its_peer_was_stopped(s: Sample) -> None:
    _borrower(s)["result"]["suspended_ms"] = 1000
    s.mark("pause", 11, host="peer1")
    s.mark("resume", 12, host="peer1")


@allowed
def kill_cuts_the_log_in_a_pause(s: Sample) -> None:
    s.mark("memory", 0, host="peer2", mb=1024)
    s.run(2, "a", 10, 22, peer="p2")["result"] |= {"suspended_ms": 8000, "charged_ms": 4000}
    s.events.append(Pause("t2", 1, "p2", 12, None))


@breaks("suspended_command_stands_still")
def suspended_on_paper_only(s: Sample) -> None:
    _borrower(s)
    s.effect("beat", 2, 1, "peer1", 15)


@breaks("suspended_command_stands_still")
def child_computes_through_a_pause(s: Sample) -> None:
    s.suspend(s.run(2, "a", 10, 22), 12, 20)
    s.ticks(2, 10, 12)
    s.ticks(2, 20, 22, cpu_s=5)


@breaks("charge_is_time_run")
def pause_is_charged(s: Sample) -> None:
    _borrower(s)["result"]["charged_ms"] = 12_000


@breaks("nothing_is_stopped_in_secret")
def frozen_in_secret_and_charged(s: Sample) -> None:
    s.run(2, "a", 10, 22)
    s.ticks(2, 10, 12)
    s.ticks(2, 20, 22)


@breaks("nothing_is_stopped_in_secret")
def frozen_before_its_first_tick(s: Sample) -> None:
    s.run(2, "a", 10, 22)
    s.ticks(2, 20, 22)


@breaks("nothing_is_stopped_in_secret")
def frozen_after_its_last_tick(s: Sample) -> None:
    s.run(2, "a", 10, 22)
    s.ticks(2, 10, 12)


@breaks("nothing_is_stopped_in_secret")
def frozen_after_it_was_starved(s: Sample) -> None:
    s.run(2, "a", 10, 28)
    s.ticks(2, 10, 11)
    s.ticks(2, 19, 20, starved_s=8)
    s.ticks(2, 26, 28, starved_s=8)


@breaks("charge_follows_speed")
def time_before_a_pause_is_forgotten(s: Sample) -> None:
    _borrower(s)["result"]["charged_ms"] = 2000


@breaks("pauses_are_bounded")
def pause_of_61_seconds(s: Sample) -> None:
    _borrower(s, until=73)


@allowed
def long_pause_on_a_stopped_peer(s: Sample) -> None:
    _borrower(s, until=73)
    s.mark("pause", 70, host="peer1")


@breaks("nothing_is_stopped_for_a_share")
def stopped_on_a_peer_with_ample_memory(s: Sample) -> None:
    s.suspend(s.run(2, "a", 10, 22), 12, 20)


@breaks("nothing_is_stopped_for_a_share")
def shown_as_stopped_with_no_cause(s: Sample) -> None:
    task = s.run(2, "a", 10, 12)
    s.call(11, "GET /v1/tasks/t2", unfinished(task, "running", 1) | {"suspended": True})


@breaks("nothing_is_stopped_for_a_share")
def stopped_just_before_a_signal_ended_it(s: Sample) -> None:
    s.suspend(s.run(2, "a", 10, 12, exit_code=137), 11.9, 12)


@allowed
def result_held_back_after_a_signal_ended_it(s: Sample) -> None:
    task = s.run(2, "a", 10, 12, exit_code=137)
    s.events.append(Pause(task["id"], 1, "p1", 12.01, 13))
    s.call(12.05, "GET /v1/tasks/t2", unfinished(task, "running", 1) | {"suspended": True})


@breaks("nothing_is_stopped_for_a_share")
def shown_as_stopped_long_before_its_result_was_held_back(s: Sample) -> None:
    result_held_back_after_a_signal_ended_it(s)
    s.call(11, "GET /v1/tasks/t2", unfinished(s.feed[-1], "running", 1) | {"suspended": True})


@breaks("no_suspend_is_kept")
def suspended_against_its_wish(s: Sample) -> None:
    _borrower(s, suspend=False)


@breaks("no_suspend_is_kept")
def shown_as_suspended_against_its_wish(s: Sample) -> None:
    task = s.run(2, "a", 10, 12, suspend=False)
    s.call(11, "GET /v1/tasks/t2", unfinished(task, "running", 1) | {"suspended": True})


@allowed
def silent_for_want_of_a_cpu(s: Sample) -> None:
    s.run(2, "a", 10, 22)
    s.ticks(2, 10, 12)
    s.ticks(2, 20, 22, starved_s=8)
