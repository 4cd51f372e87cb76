"""Times the backup and the restore of a million tasks, and the starts beside the backup."""

import json
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from blackbox.rig.pool import StuckError
from blackbox.scenarios.stage import Stage, scenario

TASKS = 1_000_000
JOBS = 4
PROBES_PER_S = 40


def _start_waits_ms(stage: Stage, work: Callable[[], object]) -> list[float]:
    """Sends tasks on a schedule during the work. Each wait counts from before its request."""
    client, urls = replace(stage.pool.client, timeout_s=60), stage.pool.urls
    body = json.dumps({"tasks": [{"lane": "capped", "sleep_ms": 1}]})

    def probe(url: str, sent_s: float) -> float:
        id = client.exchange(url, "POST", "/v1/tasks", body).reply["tasks"][0]["id"]
        task = client.exchange(url, "GET", f"/v1/tasks/{id}?wait=30s").reply
        return float(task["result"]["started_at_ms"] - sent_s * 1000)

    with ThreadPoolExecutor(64) as threads:
        working, probes = threads.submit(work), []
        while not working.done():
            probes.append(threads.submit(probe, stage.rng.choice(urls), time.time()))
            time.sleep(1 / PROBES_PER_S)
    working.result()
    return [each.result() for each in probes]


@scenario(peers=3, by_default=False, alone=True)
def large_backup(stage: Stage) -> None:
    """A million held commands are saved three times, and restored on three other machines."""
    pool, file = stage.pool, stage.folder / "pool.backup"

    def timed(*arguments: str) -> None:
        began = time.monotonic()
        done = pool.allot(*arguments)
        if done.returncode:
            raise StuckError(f"allot {arguments[0]}: {done.stderr}")
        stage.figure(f"{arguments[0]} {time.monotonic() - began:.1f} s")

    pool.found(pool.peers)
    for lane in ("batch", "capped"):
        stage.recorder.mark("unrecorded", lane=lane)
    array = ("--lane", "batch", "--hold", "--array", f"1-{TASKS // JOBS}")
    for job in range(JOBS):
        timed("submit", *array, "--job", f"job{job}", "--", "render", "--frame", "{}")
    _start_waits_ms(stage, lambda: time.sleep(15))
    waits: dict[str, list[float]] = {"without": [], "during": []}
    for _ in range(3):
        waits["without"] += _start_waits_ms(stage, lambda: time.sleep(8))
        waits["during"] += _start_waits_ms(stage, lambda: timed("backup", str(file)))
    for name, ms in waits.items():
        cuts = statistics.quantiles(ms, n=100)
        stage.figure(f"wait {name}: p50 {cuts[49]:.0f}, p99 {cuts[98]:.0f}, max {max(ms):.0f} ms")
    stage.figure(f"{file.stat().st_size / 1e6:.0f} MB")

    pool.kill(*pool.peers)
    copies = [pool.stranger() for _ in pool.peers]
    for copy in copies:
        copy.join = [each.address for each in copies]
    pool.start_serving(*copies)
    timed("restore", str(file), "--key", pool.key, "--url", copies[0].url)
    listed = json.loads(pool.allot("job", "list", "--json", "--url", copies[0].url).stdout)
    waiting = sum(job["waiting"] for job in listed)
    stage.require("durability", waiting == TASKS, f"every task is back: {waiting}")
    pool.kill(*copies)
    pool.heal()
    stage.watch(only_lane="web/ads")
    stage.load.mix(["web/ads"])
    stage.wait(3)
