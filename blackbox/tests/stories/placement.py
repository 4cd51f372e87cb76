"""Stories for `checks/placement.py`."""

from tests.planted import allowed, breaks
from tests.sample import Sample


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
