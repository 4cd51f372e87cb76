"""Stories for `checks/holds.py`."""

from blackbox.record import Json
from blackbox.tasks import DEVICE
from tests.planted import allowed, breaks
from tests.sample import Sample


def _use_gpu(s: Sample, number: int, start: float, name: str) -> None:
    s.run(number, "a", start, start + 2, devices={"gpu": 1})
    s.effect(DEVICE + name, number, 1, "peer1", start + 0.1)


@allowed
def devices_are_used_in_turn(s: Sample) -> None:
    _use_gpu(s, 2, 10, "0")
    _use_gpu(s, 3, 10, "1")
    _use_gpu(s, 4, 12.1, "0")


@breaks("devices_are_not_shared")
def two_tasks_on_one_device(s: Sample) -> None:
    _use_gpu(s, 2, 10, "0")
    _use_gpu(s, 3, 11.9, "0")


@breaks("devices_are_not_shared")
def no_device_is_named(s: Sample) -> None:
    s.run(2, "a", 10, 12, devices={"gpu": 1})


@breaks("gpu_label_is_a_device")
def third_task_beside_two_slowed_holders(s: Sample) -> None:
    for number in (2, 3):
        s.slow(s.run(number, "a", 10, 20, needs=["gpu"]), 12, 14, 0.5)
    s.run(4, "b", 12, 14, needs=["gpu"])


def _in_job(s: Sample, number: int, job: str, start: float, **options: Json) -> Json:
    task = s.run(number, "a", start, start + 2, job=job, **options)
    task["job"] = job
    return task


@allowed
def link_follows_compile(s: Sample) -> None:
    _in_job(s, 2, "compile", 10)
    _in_job(s, 3, "link", 12.1, after=["compile"])


@breaks("after_is_kept")
def link_starts_before_the_last_compile_ends(s: Sample) -> None:
    _in_job(s, 2, "compile", 10)
    _in_job(s, 3, "compile", 11)
    _in_job(s, 4, "link", 12.5, after=["compile"])


@breaks("after_is_kept")
def link_follows_a_failure(s: Sample) -> None:
    _in_job(s, 2, "compile", 10, exit_code=1)
    _in_job(s, 3, "link", 13, after=["compile"])


@breaks("after_is_kept")
def link_cancelled_for_no_failure(s: Sample) -> None:
    _in_job(s, 2, "compile", 10)
    _in_job(s, 3, "link", 13, after=["compile"])["state"] = "cancelled"


@allowed
def limited_job_runs_in_turn(s: Sample) -> None:
    _in_job(s, 2, "serial", 10, max_running=1)
    _in_job(s, 3, "serial", 12.1, max_running=1)


@breaks("job_limit_holds")
def limited_job_overlaps(s: Sample) -> None:
    _in_job(s, 2, "serial", 10, max_running=1)
    _in_job(s, 3, "serial", 11.9, max_running=1)


@allowed
def cordoned_peer_finishes_its_task(s: Sample) -> None:
    s.mark("cordoned", 30, since=2.5, host="peer1")


@breaks("cordoned_peer_starts_nothing")
def start_on_a_cordoned_peer(s: Sample) -> None:
    s.mark("cordoned", 30, since=1.5, host="peer1")
