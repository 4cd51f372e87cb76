"""Stories for `checks/runs.py`."""

from blackbox import record
from blackbox.record import Effect, Pause
from tests.planted import allowed, breaks
from tests.sample import Sample, request


@breaks("result_is_true")
def output_of_another_task(s: Sample) -> None:
    s.task["result"]["output"] = "t2 k2 1\n"


@breaks("result_is_true")
def result_without_a_run(s: Sample) -> None:
    s.events = [e for e in s.events if not isinstance(e, record.Effect)]


@breaks("slots_not_exceeded")
def three_runs_on_two_slots(s: Sample) -> None:
    s.run(2, "a", 2, 3)
    s.run(3, "a", 2.5, 3)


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


@breaks("no_process_outlives")
def kept_task_runs_before_its_adoption(s: Sample) -> None:
    s.mark("kill", 10, host="peer2")
    s.effect("start", 2, 1, "peer2", 9)
    s.effect("beat", 2, 1, "peer2", 12.5)
    s.run(2, "a", 51, 52, attempt=2)
    s.events.append(Pause("t2", 1, "p2", 10, 14))


@breaks("no_process_outlives")
def rank_outlives_its_peer(s: Sample) -> None:
    s.effect("start", 2, 1, "peer1", 8)
    s.effect("beat", 2, 1, "peer2", 9)
    s.mark("kill", 10, host="peer2")
    s.effect("beat", 2, 1, "peer2", 12.5)
    s.run(2, "a", 51, 52, attempt=2)


def _reuse_expired_key(s: Sample) -> None:
    """The peer that ran task 1 is killed, and then runs a new task under the same key."""
    s.age(9)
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
