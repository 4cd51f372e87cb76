"""Stories for `checks/durability.py`."""

from tests.planted import allowed, breaks
from tests.sample import URL, Sample, request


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


@breaks("no_false_not_found")
def plain_commands_output_is_gone(s: Sample) -> None:
    gone = {"error": {"message": "the output of attempt 1 has expired, or is gone with its peer"}}
    s.call(5, "GET /v1/tasks/t1/output", gone, status=404)


@breaks("expiry_is_on_time")
def result_goes_early(s: Sample) -> None:
    s.age(21)
    s.fail(20, "GET /v1/tasks/t1", 404)


@breaks("expiry_is_on_time")
def result_goes_for_a_pause(s: Sample) -> None:
    s.age(15)
    s.mark("stood-still", 16, since=8)
    s.mark("disturbed", 17, since=8)
    s.fail(20, "GET /v1/tasks/t1", 404)


@breaks("expiry_is_on_time")
def key_goes_early(s: Sample) -> None:
    s.age(21)
    s.submit(20, request(1), "accepted", "t5")


@breaks("expiry_is_on_time")
def result_stays_for_good(s: Sample) -> None:
    s.age(13)
    s.call(20, "GET /v1/tasks/t1", s.task)


@breaks("expiry_is_on_time")
def expired_task_runs_again(s: Sample) -> None:
    s.age(13)
    s.effect("start", 1, 1, "peer1", 20)


@allowed
def result_goes_in_time(s: Sample) -> None:
    s.age(20)
    s.fail(20, "GET /v1/tasks/t1", 404)


@breaks("nothing_is_refused")
def refused_for_another_team(s: Sample) -> None:
    s.submit(5, request(2), "refused")
    s.mark("served", 10, since=0)
