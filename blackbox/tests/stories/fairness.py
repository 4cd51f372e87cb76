"""Stories for `checks/fairness.py`."""

from blackbox.record import AUDITOR
from tests.planted import allowed, breaks
from tests.sample import TREE, Sample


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


@breaks("lanes_get_their_due")
def slot_idles(s: Sample) -> None:
    s.mark("due", 3.1, since=2, slots={"a": 1})


@allowed
def slot_is_used(s: Sample) -> None:
    s.mark("due", 3, since=2, slots={"a": 1})


@breaks("lanes_get_their_due")
def lane_has_too_much(s: Sample) -> None:
    s.mark("due", 3, since=2, slots={"a": 0.9})


@allowed
def lane_makes_up_for_a_wait(s: Sample) -> None:
    s.mark("due", 3, since=2, slots={"a": 0.9}, repaid=True)


@breaks("lanes_get_their_due")
def lane_falls_further_behind(s: Sample) -> None:
    s.mark("due", 3.1, since=2, slots={"a": 1}, repaid=True)


@breaks("sleepers_get_their_due")
def sleepers_leave_slots_idle(s: Sample) -> None:
    s.mark("sleepers-due", 3.1, since=2, slots={"a": 1}, alike=[["a"]])


@breaks("sleepers_get_their_due")
def unslowed_sleepers_have_too_much(s: Sample) -> None:
    s.mark("sleepers-due", 3, since=2, slots={"a": 0.9}, alike=[])


@breaks("sleepers_get_their_due")
def one_lane_has_all_that_sleepers_gain(s: Sample) -> None:
    s.mark("sleepers-due", 3, since=2, slots={"a": 0.4, "b": 0.4}, alike=[["a", "b"]])


@breaks("sleepers_get_their_due")
def sleepers_gain_without_being_slowed(s: Sample) -> None:
    s.mark("sleepers-due", 3, since=2, slots={"a": 0.8}, alike=[["a"]])


def _usage(s: Sample, received_ms: int) -> None:
    lanes = [{"lane": "a", "received_ms": [received_ms]}]
    s.call(196, "GET /v1/usage", {"lanes": lanes}, actor=AUDITOR)


@breaks("usage_is_what_ran")
def usage_forgotten(s: Sample) -> None:
    _usage(s, 940)


@allowed
def usage_kept(s: Sample) -> None:
    _usage(s, 1000)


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


def _compute(s: Sample, cores_of_a: float) -> None:
    for number, lane, cores in ((2, "a", cores_of_a), (3, "b", 1)):
        s.run(number, lane, 10, 20)
        for at in range(10, 21):
            s.ticks(number, at, at + 0.1, cpu_s=(at - 10) * cores)
    s.mark("cpu-due", 18, since=12, lane="a", least=0.72)


@allowed
def cpu_goes_by_weight(s: Sample) -> None:
    _compute(s, cores_of_a=2.7)


@breaks("cpu_follows_weights")
def threads_take_the_cpu(s: Sample) -> None:
    _compute(s, cores_of_a=2.5)


@breaks("devices_follow_weights")
def gpu_idles_while_other_tasks_run(s: Sample) -> None:
    s.run(2, "a", 10, 19, devices={"gpu": 1})
    s.run(3, "a", 19, 20)
    s.mark("devices-due", 20, since=10, held={"a": 1})
