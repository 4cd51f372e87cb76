"""Rows that last for a given time, during which a peer may also be killed or restarted."""

import random
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from blackbox.oldpool.bench import TEAMS, Bench, expect
from blackbox.starts.figures import spread

SENDERS = 6
TASKS_PER_SECOND = 900
TASKS_PER_JOB = 30
OLD_JOBS = 2_000
READS_PER_SECOND = 100
READERS = 4
POLL_EVERY_S = 4
POLLS = 4
PAGE = 100


def repeat(action: Callable[[], object], every_s: float, seconds: float) -> list[float]:
    """How long each call took, from when it was due."""
    end = time.monotonic() + seconds
    due = time.monotonic() + random.uniform(0, every_s)
    took = []
    while due < end:
        time.sleep(max(0, due - time.monotonic()))
        action()
        took.append(time.monotonic() - due)
        due = max(due + every_s, time.monotonic())
    return took


def together(count: int, work: Callable[[], list[float]]) -> list[float]:
    with ThreadPoolExecutor(count) as threads:
        return [each for some in threads.map(lambda _: work(), range(count)) for each in some]


def pollers(bench: Bench, count: int) -> None:
    """Each reads the first page of jobs as often as the web page does."""

    def poll() -> list[float]:
        client = bench.new_client()

        def read() -> None:
            # A thousand clients that parsed it would only measure Python.
            page = client.fetch("GET", f"/v1/jobs?limit={PAGE}")
            expect("jobs on a page", page.count('"job":'), PAGE)

        return repeat(read, POLL_EVERY_S, POLLS * POLL_EVERY_S)

    with bench.timed(f"{count} clients that poll"):
        took = together(count, poll)
    print(f"{'their pages':61}{spread(took)}", flush=True)


def day(bench: Bench, seconds: int) -> None:
    """The usual rate of tasks, with random keys, while old jobs and their tasks are read."""
    old = []
    for job in bench.jobs(state="succeeded", limit=1000):
        if random.random() < 1 / 50:
            old.append(job)
        if len(old) == OLD_JOBS:
            break
    sent: list[tuple[int, list[str]]] = []
    own = threading.local()

    def send() -> None:
        lane, name = random.choice(TEAMS), uuid.uuid4().hex
        tasks = [
            {"lane": lane, "job": name, "key": uuid.uuid4().hex, "sleep_ms": 1}
            for _ in range(TASKS_PER_JOB)
        ]
        answers = own.client.call("POST", "/v1/tasks", {"tasks": tasks})["tasks"]
        sent.append((answers[0]["job_id"], [task["id"] for task in answers]))

    def read() -> None:
        job = random.choice(old)
        now = own.client.call("GET", f"/v1/jobs/{job['id']}")
        expect("an old job", now, job)
        target = f"/v1/tasks?lane={job['lane']}&job={job['job']}&limit=1"
        for task in own.client.call("GET", target)["tasks"]:
            expect("an old task", own.client.call("GET", f"/v1/tasks/{task['id']}"), task)

    def paced(threads: int, action: Callable[[], None], per_second: float) -> list[float]:
        def one() -> list[float]:
            own.client = bench.new_client()
            return repeat(action, threads / per_second, seconds)

        return together(threads, one)

    with bench.timed("the usual tasks, and reads of old jobs"), ThreadPoolExecutor(1) as beside:
        reading = beside.submit(paced, READERS, read, READS_PER_SECOND)
        sending = paced(SENDERS, send, TASKS_PER_SECOND / TASKS_PER_JOB)
        reads = reading.result()
    print(f"{f'its {len(sending)} requests':61}{spread(sending)}")
    print(f"{f'its {len(reads)} reads':61}{spread(reads)}", flush=True)
    for number, ids in sent:
        while (job := bench.client.call("GET", f"/v1/jobs/{number}"))["state"] == "unfinished":
            time.sleep(1)
        expect("a new job", (job["state"], job["succeeded"]), ("succeeded", len(set(ids))))
        expect("its different tasks", len(set(ids)), TASKS_PER_JOB)


def backup(bench: Bench, _: int) -> None:
    with bench.timed("a backup"):
        print(bench.allot("backup pool.backup").strip())
    (bench.folder / "pool.backup").unlink()
