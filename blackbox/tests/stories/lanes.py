"""Stories for `checks/lanes.py`."""

from blackbox.tree import with_settings
from tests.planted import allowed, breaks
from tests.sample import TREE, Sample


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


@breaks("caps_hold")
def suspended_task_left_out_of_the_cap(s: Sample) -> None:
    s.suspend(s.run(2, "b", 10, 16), 11, 15)
    s.run(3, "b", 12, 13)
