"""Commands that fail because of where or when they run."""

import time
from pathlib import Path

from blackbox.record import Json
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

JOB_SIZE = 100
MOST_FAILED = 10
FAULT_S = 3


def _shared_file(stage: Stage) -> Path:
    file = stage.folder / "mount" / "input"
    file.parent.mkdir()
    file.touch()
    return file


def _failed(stage: Stage, requests: list[Json]) -> int:
    ids = stage.store(requests)
    stage.finish(ids)
    return sum(task["state"] != "succeeded" for task in stage.read(ids))


def _shown_as_failing(stage: Stage) -> set[str]:
    return {trouble["host"] for trouble in stage.ask("GET", "/v1/status").reply["troubles"]}


def _lack_mount(stage: Stage, retries: int, most_failed: int) -> None:
    file = _shared_file(stage)
    (victim,) = stage.pick(1)
    victim.unmounted = file.parent
    stage.found()
    stage.pool.await_rest()
    options = {"retries": retries, "job": stage.tasks.jobs[0]}
    requests = [stage.tasks.reader("batch", 2000, file, **options) for _ in range(JOB_SIZE)]
    failed = _failed(stage, requests)
    stage.require("bad peer", failed <= most_failed, f"{most_failed} fail at most: {failed}")
    shown = _shown_as_failing(stage)
    named = shown == {victim.host} and victim.host in stage.pool.allot("status").stdout
    stage.require("bad peer", named, f"the status shows {victim.host}: {shown}")
    since = now()
    stage.finish(stage.store([stage.tasks.command("web/ads", 1000) for _ in range(40)]))
    stage.require("bad peer", stage.has_worked(victim, since), "it still runs other work")


@scenario()
def missing_mount(stage: Stage) -> None:
    """One peer of five lacks a job's file. It fails 10 of 100 at most, and status shows it."""
    _lack_mount(stage, retries=0, most_failed=MOST_FAILED)


@scenario()
def missing_mount_retried(stage: Stage) -> None:
    """The same with 2 retries, and none may fail."""
    _lack_mount(stage, retries=2, most_failed=0)


@scenario()
def brief_fault(stage: Stage) -> None:
    """A file is gone from every peer for 3 s. Tasks with 5 retries must outlast that."""
    file = _shared_file(stage)
    stage.found()
    file.unlink()
    requests = [stage.tasks.reader("batch", 100, file, retries=5) for _ in range(30)]
    since = now()
    stage.store(requests)
    time.sleep(max(0, since + FAULT_S - now()))
    file.touch()
    failed = _failed(stage, requests)
    stage.require("retries", not failed, f"5 retries outlast {FAULT_S} s: {failed} failed")


@scenario()
def hopeless_job(stage: Stage) -> None:
    """A job fails on every peer, beside work that succeeds. No peer may be set aside for it."""
    stage.found()
    stage.load.keep_backlog("batch", 10, (100, 300), commands=True)
    make, (job, *_) = stage.tasks.command, stage.tasks.jobs
    ids = stage.store([make("batch", 50, 1, job=job, retries=n % 3) for n in range(3 * JOB_SIZE)])
    shown: set[str] = set()

    def ended() -> bool:
        shown.update(_shown_as_failing(stage))
        return not stage.load.unfinished().intersection(ids)

    stage.require("bad job", wait_until(ended, 30), "its tasks fail without delay")
    stage.require("bad job", not shown, f"status blames no peer: {shown}")
    stage.load.keep_backlog("batch", 120, (400, 1000), commands=True)
    stage.hold_due({"batch": 40}, after_s=2, for_s=5)


@scenario()
def bad_items(stage: Stage) -> None:
    """A fifth of each job's tasks fail at once on every peer. No peer may be blamed for them."""
    stage.found()
    for retries, job in enumerate(stage.tasks.jobs):
        bad = [stage.rng.random() < 0.2 for _ in range(2 * JOB_SIZE)]
        requests = [
            stage.tasks.command("batch", 0 if each else 2000, int(each), job=job, retries=retries)
            for each in bad
        ]
        stage.finish(stage.store(requests))
