"""Stories for `checks/results.py`."""

from blackbox.record import AUDITOR
from tests.planted import allowed, breaks
from tests.sample import Sample, request, unfinished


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
