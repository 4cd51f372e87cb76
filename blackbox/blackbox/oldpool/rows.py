"""Each row adds to the pool, times calls, and checks their answers."""

import math
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from blackbox.oldpool.bench import PAUSED, TEAMS, Bench, expect

CALLS = 20
PAGE = 100
OPEN = "unfinished,incomplete"
OLD_AND_OPEN = 5
LARGEST_ARRAY = 999_999
POLL_S = 0.5


def jobs(bench: Bench, count: int) -> None:
    """Finished jobs of one task, behind which a few older ones still wait."""
    run = uuid.uuid4().hex[:8]
    waiting = {f"{run}-waits-{number}" for number in range(OLD_AND_OPEN)}
    bench.client.submit([{"lane": PAUSED, "job": j, "key": j, "sleep_ms": 1} for j in waiting])
    with bench.timed(f"running {count} jobs"):
        bench.send(
            count,
            lambda n: {
                "lane": TEAMS[n // 500 % len(TEAMS)],
                "job": f"{run}-{n}",
                "key": f"{run}-{n}",
                "sleep_ms": 0,
            },
        )
        while any(job["lane"] != PAUSED for job in bench.page(state=OPEN, limit=PAGE)["jobs"]):
            time.sleep(POLL_S)
    with bench.timed(f"a page of {PAGE} jobs", CALLS):
        for _ in range(CALLS):
            expect("a page", len(bench.page(limit=PAGE)["jobs"]), min(count, PAGE))
    with bench.timed("a page of one lane's", CALLS):
        for _ in range(CALLS):
            page = bench.page(lane=TEAMS[0], limit=PAGE)
            expect("its lanes", {job["lane"] for job in page["jobs"]}, {TEAMS[0]})
    with bench.timed("the unfinished ones", CALLS):
        for _ in range(CALLS):
            listed = {job["job"] for job in bench.page(state=OPEN, limit=PAGE)["jobs"]}
            expect("unfinished jobs", {job for job in listed if job.startswith(run)}, waiting)
    with bench.timed("allot --version"):
        bench.allot("--version")
    with bench.timed("allot job list --limit 200"):
        expect("lines", len(bench.allot("job list --limit 200").splitlines()), 201)
    with bench.timed("every page"):
        names = [job["job"] for job in bench.jobs(state="succeeded") if job["job"].startswith(run)]
    expect("jobs listed, and different ones", (len(names), len(set(names))), (count, count))


def array(bench: Bench, size: int) -> None:
    with bench.timed(f"sbatch --array of {size}"):
        job = send_array(bench, size)
    with bench.timed("squeue"):
        lines = bench.allot(f"slurm squeue -h -o %i -A {TEAMS[0]}").split()
    expect("squeue", lines, [f"{job}_[1-{size}]"])
    with bench.timed("scancel"):
        bench.allot(f"slurm scancel {job}")
    with bench.timed("the rest of its results"):
        await_cancelled(bench, job, size)
    with bench.timed("squeue after that"):
        expect("squeue", bench.allot(f"slurm squeue -h -A {TEAMS[0]}"), "")


def send_array(bench: Bench, size: int, lane: str = TEAMS[0]) -> str:
    (bench.folder / f"{lane}.sh").write_text(f"#!/bin/sh\n# {uuid.uuid4().hex * 32}\ntrue\n")
    options = f"--parsable -A {lane} --hold -o /dev/null --array 1-{size}"
    return bench.allot(f"slurm sbatch {options} {lane}.sh").strip()


def await_cancelled(bench: Bench, job: str, size: int) -> None:
    while (counts := bench.client.call("GET", f"/v1/jobs/{job}"))["waiting"]:
        time.sleep(POLL_S)
    expect("cancelled elements", counts["cancelled"], size)


def limited(bench: Bench, count: int) -> None:
    """Jobs with a max_running that only wait."""
    run = uuid.uuid4().hex[:8]
    with bench.timed(f"sending {count} limited jobs"):
        bench.send(
            count,
            lambda n: {
                "lane": PAUSED,
                "job": f"{run}-{n}",
                "key": f"{run}-{n}:0",
                "sleep_ms": 1,
                "max_running": 1,
            },
        )
    bench.rest("coming to rest")
    bench.rest("at rest beside them")


def results(bench: Bench, count: int) -> list[str]:
    """Arrays that are cancelled, which makes results three times as fast as running tasks does."""

    def make(number: int) -> str:
        size = min(LARGEST_ARRAY, count - number * LARGEST_ARRAY)
        job = send_array(bench, size, TEAMS[number % len(TEAMS)])
        bench.allot(f"slurm scancel {job}")
        await_cancelled(bench, job, size)
        return job

    with bench.timed(f"making {count} results"), ThreadPoolExecutor(2) as senders:
        return list(senders.map(make, range(math.ceil(count / LARGEST_ARRAY))))


def expiry(bench: Bench, count: int) -> None:
    """Adds this many results, and then has all that the pool keeps fall due at once."""
    sent = results(bench, count)
    with bench.timed("their expiry"):
        bench.set_retention("10s")
        while any(map(bench.has_job, sent)):
            time.sleep(POLL_S)
    bench.set_retention("7d")
