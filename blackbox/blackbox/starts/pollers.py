"""A team whose many clients each ask one question every second."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from blackbox.starts import figures
from blackbox.starts.habits import BULK_LIMIT_S, sleep_until
from blackbox.starts.plain import PlainClient
from blackbox.starts.team import Team

JOBS = 1_000
PHASE_S = 20


def poll(team: Team, *, clients: int, since: float) -> None:
    """They ask for a task each, then for the status, and then for the list of all their jobs."""
    given = team.given
    run = time.time_ns()
    jobs = [
        {"lane": given.lane, "job": name, "key": name, "job_size": 1, "sleep_ms": 1}
        for name in (f"polled-{run}-{number}" for number in range(JOBS))
    ]
    ids = PlainClient(given.site, given.token, BULK_LIMIT_S).submit(jobs)
    took: dict[str, list[float]] = {"a task": [], "the status": [], "the jobs": []}

    def keep_asking(number: int) -> None:
        client = PlainClient(given.site, given.token, BULK_LIMIT_S)
        targets = [f"/v1/tasks/{ids[number % JOBS]}", "/v1/status", f"/v1/jobs?lane={given.lane}"]
        questions = list(zip(targets, took.values(), strict=True))
        sleep_until(since + random.random())
        while (phase := int((time.time() - since) / PHASE_S)) < len(questions):
            target, times = questions[phase]
            asked = time.time()
            client.fetch("GET", target)
            times.append(time.time() - asked)
            sleep_until(asked + random.uniform(0.5, 1.5))

    with ThreadPoolExecutor(clients) as threads:
        list(threads.map(keep_asking, range(clients)))
    for question, times in took.items():
        print(f"polls of {question}: {figures.spread(times)} | {len(times)} answers", flush=True)
