"""Stories for `checks/witnesses.py`."""

import base64
import hashlib

from blackbox.record import Json
from tests.planted import allowed, breaks
from tests.sample import Sample

WITNESS = {"EXIT_CODE": "0", "SLEEP_S": "0", "BEATS": "999"}


def _beat(s: Sample, number: int, attempt: int, host: str, start: float, end: float) -> None:
    for quarter in range(round(start * 4), round(end * 4)):
        s.effect("beat", number, attempt, host, quarter / 4 + 0.01)


def witness(s: Sample, number: int, start: float, end: float, **options: Json) -> Json:
    task = s.run(number, "a", start, end, env=dict(WITNESS), **options)
    _beat(s, number, task["attempts"], "peer1", start, end)
    s.effect("done", number, task["attempts"], "peer1", end - 0.01)
    task["result"]["host"] = "peer1"
    return task


def _lost_attempt(s: Sample, start: float, end: float) -> None:
    """Of task 2, on the peer that is removed at 50 s."""
    s.effect("start", 2, 1, "peer2", start)
    _beat(s, 2, 1, "peer2", start, end)


def _long_attempt(s: Sample) -> None:
    """It stands still from 127 s on, and its peer is removed at 135 s."""
    _lost_attempt(s, 55, 127)
    s.view(55, 3, "p1", "q2")
    s.mark("cut", 120, links=[["peer1", "peer2"]])
    s.view(135, 4, "p1")


@allowed
def next_attempt_follows_a_frozen_one(s: Sample) -> None:
    _lost_attempt(s, 35, 45)
    witness(s, 2, 51, 53, attempt=2)


@breaks("attempts_never_overlap")
def old_attempt_is_thawed(s: Sample) -> None:
    next_attempt_follows_a_frozen_one(s)
    s.effect("beat", 2, 1, "peer2", 52)


@breaks("ended_task_stands_still")
def rank_goes_on_after_the_result(s: Sample) -> None:
    witness(s, 2, 60, 62)
    s.effect("beat", 2, 1, "peer2", 63)


@breaks("ended_task_stands_still")
def cancelled_task_outlasts_its_lease(s: Sample) -> None:
    witness(s, 2, 60, 62)["state"] = "cancelled"
    _beat(s, 2, 1, "peer1", 62, 75)


@allowed
def long_task_is_waited_for_in_vain(s: Sample) -> None:
    _long_attempt(s)
    witness(s, 2, 188.5, 189, attempt=2)


@allowed
def long_task_ends_with_its_machine(s: Sample) -> None:
    _long_attempt(s)
    s.mark("power-off", 131, host="peer2")
    witness(s, 2, 136, 138, attempt=2)


@breaks("long_task_is_kept")
def long_task_is_given_up_at_the_removal(s: Sample) -> None:
    _long_attempt(s)
    witness(s, 2, 136, 138, attempt=2)


def _crash(s: Sample, after_s: float, back_s: float) -> None:
    s.view(55, 3, "p1", "q2")
    _lost_attempt(s, 70 - after_s, 70)
    s.mark("kill", 70, host="peer2")
    s.view(70 + back_s, 4, "p1", "r2")
    witness(s, 2, 90, 92, attempt=2)


@allowed
def young_task_ends_with_its_peer(s: Sample) -> None:
    _crash(s, 4, 3)


@allowed
def peer_is_back_too_late(s: Sample) -> None:
    _crash(s, 10, 16)


@breaks("task_outlives_a_crash")
def quick_successor_does_not_take_the_task_over(s: Sample) -> None:
    _crash(s, 10, 3)


def _on_two_machines(s: Sample) -> None:
    task = witness(s, 2, 10, 14, machines=2)
    task["result"] |= {"host": "peer1,peer2", "charged_ms": 8000}
    _beat(s, 2, 1, "peer2", 10, 13)


@allowed
def both_machines_ran(s: Sample) -> None:
    _on_two_machines(s)
    s.effect("done", 2, 1, "peer2", 13)


@breaks("every_machine_ran")
def success_without_a_rank(s: Sample) -> None:
    _on_two_machines(s)


def _read_output(s: Sample, numbers: list[int], ended: bool = True) -> None:
    witness(s, 2, 10, 11)
    text = "".join(f"t2 k2 1 peer1 {number}\n" for number in numbers) + "t2 k2 1\n" * ended
    piece = {"attempt": 1, "bytes": base64.b64encode(text.encode()).decode(), "ended": ended}
    s.call(12, "GET /v1/tasks/t2/output", piece, actor="fetcher" if ended else "peeker")


@allowed
def output_has_each_beat(s: Sample) -> None:
    _read_output(s, [0, 1, 2, 3])


@breaks("output_is_whole")
def output_has_a_gap(s: Sample) -> None:
    _read_output(s, [0, 2], ended=False)


@breaks("output_is_whole")
def output_lacks_its_last_beat(s: Sample) -> None:
    _read_output(s, [0, 1, 2])


@breaks("output_is_whole")
def stored_output_is_gone(s: Sample) -> None:
    witness(s, 2, 10, 11)["result"]["long_output"] = {"place": "store"}
    s.fail(12, "GET /v1/tasks/t2/output", 503, actor="fetcher")


def _output_is_gone(s: Sample, attempt: int) -> None:
    next_attempt_follows_a_frozen_one(s)
    error = {"code": "not_found", "message": f"the output of attempt {attempt} is gone"}
    s.call(54, "GET /v1/tasks/t2/output", {"error": error}, status=404)


@allowed
def lost_attempts_output_is_gone(s: Sample) -> None:
    _output_is_gone(s, 1)


@breaks("no_false_not_found")
def recorded_attempts_output_is_gone(s: Sample) -> None:
    _output_is_gone(s, 2)


def _collect(s: Sample, text: bytes) -> None:
    witness(s, 2, 10, 11)["result"]["files"] = "d"
    s.call(
        12, "GET /v1/files/sets/d", {"entries": [{"pieces": [hashlib.sha256(text).hexdigest()]}]}
    )


@allowed
def file_names_its_attempt(s: Sample) -> None:
    _collect(s, b"t2 k2 1\n")


@breaks("files_are_the_recorded_ones")
def file_is_of_another_attempt(s: Sample) -> None:
    _collect(s, b"t2 k2 2\n")


@breaks("charge_is_time_awake")
def past_use_is_forgotten(s: Sample) -> None:
    witness(s, 2, 10, 20)["result"]["charged_ms"] = 5000


@breaks("charge_is_time_awake")
def standing_still_is_charged(s: Sample) -> None:
    s.run(2, "a", 10, 40, env=WITNESS)
    _beat(s, 2, 1, "peer1", 10, 15)
    _beat(s, 2, 1, "peer1", 35, 40)


@breaks("charge_is_time_awake")
def stall_after_its_end_is_charged(s: Sample) -> None:
    s.mark("pause", 61, host="peer1")
    s.mark("resume", 68, host="peer1")
    witness(s, 2, 60, 62)["result"] |= {"finished_at_ms": 68_100, "charged_ms": 8100}


@allowed
def worker_runs_its_lane(s: Sample) -> None:
    s.mark("bound", 0, host="peer1", lane="a")


@breaks("workers_keep_to_their_token")
def worker_runs_another_lane(s: Sample) -> None:
    s.mark("bound", 0, host="peer1", lane="b")
