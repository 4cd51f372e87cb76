"""Starts a pool on loopback, floods it, and prints a small lane's waits: median/p99/most, in ms."""

import argparse
import signal
import tempfile
import time
from pathlib import Path

from blackbox.surge.local import LocalPool
from blackbox.surge.senders import Flood, Trickle
from blackbox.timing import wait_until

SMALL = "small"


class Phase:
    def __init__(self, pool: LocalPool, name: str) -> None:
        self._pool = pool
        self._name = name
        self._results = pool.admin.metric("shard_results_total")
        self._logs = self._passed_over()
        self._cpu = pool.cpu_seconds()
        self.began = time.time()

    def _passed_over(self) -> int:
        logs = self._pool.folder.glob("*.log")
        return sum(log.read_text().count("passes over the silent") for log in logs)

    def end(self, trickle: Trickle, flood: Flood) -> None:
        ended = time.time()
        seconds = ended - self.began
        cpu = [(b - a) / seconds for a, b in zip(self._cpu, self._pool.cpu_seconds(), strict=True)]
        # A shard counts from zero under each new owner.
        results = sum(
            count - before if count >= (before := self._results.get(shard, 0)) else count
            for shard, count in self._pool.admin.metric("shard_results_total").items()
        )
        rate = results / (time.time() - self.began)
        time.sleep(1)
        print(f"{self._name}: {trickle.report(self.began, ended)}")
        print(f"  flood {flood.take_report()}; {rate:.0f} results a second")
        print(
            f"  cores: stable {cpu[0]:.2f}, workers {cpu[1]:.2f};"
            f" passed over {self._passed_over() - self._logs}",
            flush=True,
        )


def backlogs(pool: LocalPool, options: argparse.Namespace) -> None:
    """Sixty teams send 4,000 long tasks each to an idle pool: first new, and then warm."""
    lanes = [f"t{number}" for number in range(60)]
    pool.found([*lanes, SMALL], 0, options.stable_cpus)
    for _ in range(options.workers):
        pool.start(options.slots, options.worker_cpus, "--worker-only")
    pool.await_members()
    trickle = Trickle(pool.admin.for_lane(SMALL), SMALL)
    flood = Flood(
        {lane: pool.admin.for_lane(lane) for lane in lanes},
        [
            {"key": f"{n}:@@", "job": "j@@", "sleep_ms": 20_000 + n * 7919 % 580_000}
            for n in range(2000)
        ],
    )
    due = options.workers * options.slots / len(lanes)
    time.sleep(4)
    for name in ("new", "warm"):
        time.sleep(4)
        phase = Phase(pool, name)
        senders = flood.backlogs(2)
        time.sleep(10)
        status = pool.admin.json("/v1/status")["lanes"]
        running = [lane["running"] / due for lane in status if lane["lane"] != SMALL]
        for sender in senders:
            sender.join()
        stored = time.time() - phase.began
        time.sleep(max(0, 20 - stored))
        phase.end(trickle, flood)
        print(
            f"  after 10 s, {sum(part >= 0.9 for part in running)} of {len(lanes)} backlogs ran 90%"
            f" of their due, and the least {min(running):.0%}; all stored within {stored:.0f} s"
        )
        if name == "new":
            phase = Phase(pool, "cancelling")
            for job in pool.admin.json("/v1/jobs")["jobs"]:
                pool.admin.json("/v1/jobs/cancel", {"lane": job["lane"], "job": job["job"]})
            wait_until(lambda: pool.admin.json("/v1/status")["slots_in_use"] < 10, 60)
            phase.end(trickle, flood)


def overload(pool: LocalPool, options: argparse.Namespace) -> None:
    """Four teams send tasks of 10 ms, at multiples of what the pool can finish."""
    lanes = list("abcd")
    pool.found([*lanes, SMALL], 1000, options.stable_cpus)
    trickle = Trickle(pool.admin.for_lane(SMALL), SMALL)
    flood = Flood(
        {lane: pool.admin.for_lane(lane) for lane in lanes},
        [{"key": f"{n}:@@", "sleep_ms": 10} for n in range(1000)],
    )

    def offer(name: str, rate: float, seconds: float) -> None:
        phase = Phase(pool, f"{name}, {rate:.0f} a second")
        flood.at_rate(rate, seconds)
        phase.end(trickle, flood)

    flood.at_rate(options.capacity / 4, 8)
    flood.at_rate(options.capacity, 25)
    flood.take_report()
    offer("at the capacity", options.capacity, 8)
    offer("ten times", 10 * options.capacity, 15)


def main() -> None:
    parser = argparse.ArgumentParser(prog="blackbox/surge", description=__doc__)
    parser.add_argument("workload", choices=["backlogs", "overload"])
    parser.add_argument("--allot", type=Path, default=Path(__file__).parents[3] / "allot")
    parser.add_argument("--stable", type=int, default=3)
    parser.add_argument("--stable-cpus", required=True, help="as taskset takes them")
    parser.add_argument("--worker-cpus", default="0", help="for backlogs")
    parser.add_argument("--workers", type=int, default=5, help="for backlogs")
    parser.add_argument("--slots", type=int, default=320, help="of each worker")
    parser.add_argument("--capacity", type=int, default=20_000, help="in tasks a second")
    parser.add_argument("--port", type=int, default=21000, help="the first of 400")
    parser.add_argument("--keep", type=Path, help="a new folder for the peers' data and logs")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as temporary:
        folder = options.keep or Path(temporary)
        folder.mkdir(exist_ok=True)
        pool = LocalPool(options.allot, folder, options.port, options.stable)
        try:
            {"backlogs": backlogs, "overload": overload}[options.workload](pool, options)
        finally:
            pool.stop()


main()
