"""Stories for `checks/limits.py`."""

from blackbox.record import Json
from tests.planted import allowed, breaks
from tests.sample import Sample


def _time_out(s: Sample, end: float) -> Json:
    task = s.run(2, "a", 10, end, exit_code=124, time_limit_ms=5000)
    s.mark("memory", 0, host="peer1", mb=1024)
    s.suspend(task, 11, 14)
    return task


@allowed
def limit_stands_still(s: Sample) -> None:
    _time_out(s, end=18)


@breaks("time_limit_is_run_time")
def limit_runs_on_in_a_pause(s: Sample) -> None:
    _time_out(s, end=15)


@breaks("time_limit_is_run_time")
def limit_forgotten_after_a_pause(s: Sample) -> None:
    _time_out(s, end=30)


@breaks("time_limit_is_run_time")
def limit_of_the_lane_ignored(s: Sample) -> None:
    s.run(2, "b", 10, 150)


def _slow_out(s: Sample, end: float, cpu_s: float) -> None:
    """It has a limit of 5 s, and a quarter of its speed from 11 s on."""
    s.slow(s.run(2, "a", 10, end, exit_code=124, time_limit_ms=5000), 11, end, 0.25)
    s.ticks(2, 10, end, cpu_s=cpu_s)


@allowed
def limit_leaves_out_the_cpu_that_was_lost(s: Sample) -> None:
    _slow_out(s, end=27, cpu_s=5)


@breaks("time_limit_is_run_time")
def limit_runs_on_while_slowed(s: Sample) -> None:
    _slow_out(s, end=15, cpu_s=2)


@breaks("time_limit_is_run_time")
def sleeper_gains_time_by_being_slowed(s: Sample) -> None:
    _slow_out(s, end=27, cpu_s=0)


def _hold(s: Sample, start: float) -> None:
    s.mark("memory", 0, host="peer1", mb=100)
    s.suspend(s.run(2, "a", 10, 16), 11, 15)
    s.ticks(2, 10, 11, memory_mb=60)
    s.ticks(2, 15, 16, memory_mb=60)
    s.run(3, "a", start, start + 1)
    s.ticks(3, start, start + 1, memory_mb=60)


@breaks("memory_is_not_overdrawn")
def suspended_memory_is_given_out_again(s: Sample) -> None:
    _hold(s, start=12)


@allowed
def memory_is_used_in_turn(s: Sample) -> None:
    _hold(s, start=16)
