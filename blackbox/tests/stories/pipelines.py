"""Stories for `checks/pipelines.py`."""

from dataclasses import replace

from blackbox.record import Effect, Json
from tests.planted import allowed, breaks
from tests.sample import Sample, unfinished
from tests.stories.witnesses import witness


def _item(s: Sample, number: int, job: str, item: int, start: float, **options: Json) -> Json:
    """It runs for 2 s."""
    key = f"k{job}:{item}"
    task = witness(s, number, start, start + 2, job=f"k{job}", key=key, **options)
    task |= {"job": f"k{job}"}
    s.events = [
        replace(e, key=key) if isinstance(e, Effect) and e.id == task["id"] else e for e in s.events
    ]
    return task


def _first(s: Sample, **options: Json) -> list[Json]:
    return [_item(s, 2, "first", 1, 10, **options), _item(s, 3, "first", 2, 20, **options)]


@allowed
def followers_come_in_turn(s: Sample) -> None:
    _first(s, max_running=1)
    _item(s, 4, "each", 1, 13, after_each="kfirst")
    _item(s, 5, "any", 1, 23, after_any=["kfirst"])


@breaks("followers_wait")
def clean_up_beside_a_running_task(s: Sample) -> None:
    _first(s)
    _item(s, 4, "any", 1, 21, after_any=["kfirst"])


@breaks("followers_wait")
def item_starts_before_its_own(s: Sample) -> None:
    _first(s)
    _item(s, 4, "each", 2, 13, after_each="kfirst")


@breaks("followers_end_as_told")
def failure_handler_runs_after_a_success(s: Sample) -> None:
    _first(s)
    _item(s, 4, "else", 1, 23, after_failure=["kfirst"])


@breaks("followers_end_as_told")
def item_runs_after_its_own_was_lost(s: Sample) -> None:
    _first(s)[0]["state"] = "lost"
    _item(s, 4, "each", 1, 13, after_each="kfirst")


def _read(s: Sample, at: float, state: str) -> None:
    s.call(at, "GET /v1/jobs", {"jobs": [{"job": "kfirst", "state": state}]})


@allowed
def job_succeeds_with_its_last_task(s: Sample) -> None:
    _first(s)
    _read(s, 15, "incomplete")
    _read(s, 23, "succeeded")


@breaks("job_states_are_true")
def job_succeeds_a_task_short(s: Sample) -> None:
    _first(s)
    _read(s, 15, "succeeded")


@breaks("job_states_are_true")
def job_fails_though_no_task_did(s: Sample) -> None:
    _first(s)
    _read(s, 23, "failed")


@breaks("job_states_are_true")
def ended_job_goes_on(s: Sample) -> None:
    job_succeeds_with_its_last_task(s)
    _read(s, 24, "unfinished")


@breaks("items_start_in_order")
def later_item_goes_first(s: Sample) -> None:
    _first(s, max_running=1)
    _item(s, 4, "first", 3, 15, max_running=1)


def _hold(s: Sample, released: float) -> None:
    _, second = _first(s)
    for at, held in (11, True), (released, False):
        s.call(at, "POST /v1/jobs/change", {}, {"lane": "a", "job": "kfirst", "held": held})
    s.call(12, "GET /v1/tasks/t3", unfinished(second, "waiting", 0))


@allowed
def held_task_starts_after_the_release(s: Sample) -> None:
    _hold(s, 19)


@breaks("stopped_job_starts_nothing")
def held_task_starts(s: Sample) -> None:
    _hold(s, 21)
