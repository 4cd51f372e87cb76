"""Times each interface that users call, on a pool of its own, and checks every answer.

CHECKOUT names another built checkout, whose pool and client are then timed in place of this one's.
"""

import argparse
import json
import os
import random
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable, Iterator
from concurrent import futures
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any
from unittest import mock

sys.path.insert(0, os.environ.get("CHECKOUT", f"{Path(__file__).parent}/../..") + "/clients/python")

import benchmark_rivals
from allot import Client, Executor, TaskRequest

# A checkout's own script would first spend longer on its sources than a command takes.
FIND_BUILD = """root=$0; "$root/allot" --version >/dev/null
    source "$root/packaging/checkout.sh"; prepare_build; echo "$build"; require_jdk"""
BUILD, os.environ["ALLOT_JAVA_HOME"] = subprocess.check_output(
    ["bash", "-ec", FIND_BUILD, Path(sys.path[0]).resolve().parents[1]], text=True
).splitlines()
LAUNCHER = Path(BUILD, "bin/allot")
CORES = len(os.sched_getaffinity(0))
LANE = "batch"


def check(found: object, expected: object) -> None:
    if found != expected:
        sys.exit(f"a wrong answer: {found!r:.200} in place of {expected!r:.200}")


def busy_cpu_s() -> float:
    """Of all programs on this one's cores."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = sum(int(row[column]) for row in rows if row[0] in names for column in (1, 2, 3, 6, 7))
    return ticks / os.sysconf("SC_CLK_TCK")


def report(name: str, times_s: list[float]) -> None:
    median, least, most = (1000 * pick(times_s) for pick in (statistics.median, min, max))
    print(f"  {name:<44}{median:>10,.1f} ms   ({least:,.1f} to {most:,.1f})", flush=True)


def latency(name: str, call: Callable[[], object], expected: object, runs: int) -> None:
    times_s = []
    for _ in range(runs):
        began = time.perf_counter()
        found = call()
        times_s.append(time.perf_counter() - began)
        check(found, expected)
    report(name, times_s)


def rate(name: str, call: Callable[[], Iterable[object]], expected: list[Any], runs: int) -> None:
    rates, cpu_ms = [], []
    for _ in range(runs):
        began, cpu_s = time.perf_counter(), busy_cpu_s()
        found = list(call())
        rates.append(len(found) / (time.perf_counter() - began))
        cpu_ms.append(1000 * (busy_cpu_s() - cpu_s) / len(found))
        check(found, expected)
    spread = f"{min(rates):,.0f} to {max(rates):,.0f}; {statistics.median(cpu_ms):.3f} ms of CPU"
    print(f"  {name:<44}{statistics.median(rates):>10,.0f} /s   ({spread})", flush=True)


def allot(*words: str) -> str:
    done = subprocess.run([LAUNCHER, *words], capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"allot {words[0]} failed: {done.stderr}")
    return done.stdout


@contextmanager
def new_pool(peers: int, slots: int, peer_options: list[str]) -> Iterator[None]:
    with tempfile.TemporaryDirectory(prefix="allot-benchmark") as folder:
        os.environ["XDG_STATE_HOME"] = folder
        os.environ.setdefault("ALLOT_RESIDENT", folder)
        try:
            for line in allot(
                "up", f"--peers={peers}", f"--slots={slots}", "--", *peer_options
            ).splitlines():
                name, value = line.removeprefix("export ").split("=", 1)
                os.environ[name] = value
            yield
        finally:
            allot("down")


@contextmanager
def over_https() -> Iterator[None]:
    """Real pools speak HTTPS, but a peer does so only off loopback. So one more joins."""
    folder = Path(os.environ["XDG_STATE_HOME"])
    pool = folder / "allot/pool"
    key, ca = pool / "pool.key", folder / "pool.crt"
    ca.write_text(allot("cert", f"--key={key}"))
    with socket.create_server(("127.0.0.1", 0)) as a, socket.create_server(("127.0.0.1", 0)) as b:
        listen, http = a.getsockname()[1], b.getsockname()[1]
    seed = json.loads((pool / "pool.json").read_text())["peers"][0]["address"]
    words = f"peer --slots=0 --node-id=https --listen=127.0.0.1:{listen} --http=0.0.0.0:{http}"
    paths = f"--key={key}", f"--data={folder}/https", f"--file-store={pool}/file-store"
    command = [str(LAUNCHER), *words.split(), f"--join={seed}", *paths]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as peer:
        try:
            with mock.patch.dict(
                os.environ, ALLOT_URL=f"https://localhost:{http}", ALLOT_CA=str(ca)
            ):
                allot("queue")
                yield
        finally:
            peer.terminate()


def output_of(pool: Client, task_id: str | None) -> str:
    result = pool.wait(str(task_id)).result
    assert result is not None
    return result.output


def time_commands(options: argparse.Namespace) -> None:
    """Comes first, as it also warms the pool."""
    pool = Client()

    def run_all() -> Iterator[str]:
        job = uuid.uuid4().hex
        pool.submit([TaskRequest(LANE, ["/bin/true"], job=job)] * options.commands)
        pool.wait_for_job(LANE, job)
        return (task.state for task in pool.finished(LANE, job=job))

    expected = ["succeeded"] * options.commands
    rate("/bin/true on a new pool", run_all, expected, 1)
    rate("/bin/true after that", run_all, expected, 3)

    def start_wait() -> float:
        time.sleep(0.02)
        sent = time.time()
        task = pool.submit([TaskRequest(LANE, ["/bin/date", "+%s.%N"])])[0]
        return float(output_of(pool, task.id)) - sent

    report("start wait on an idle pool", [start_wait() for _ in range(200)])


def time_client(options: argparse.Namespace) -> None:
    pool, job = Client(), uuid.uuid4().hex
    true = TaskRequest(LANE, ["/bin/true"])
    latency("submit and await /bin/true", lambda: pool.run(true).state, "succeeded", 500)

    stamp = ["date", "+%s.%N"]
    chain = [TaskRequest(LANE, ["sleep", "1"], job=f"{job}-0")]
    chain += (
        TaskRequest(LANE, stamp, job=f"{job}-{n + 1}", after=[f"{job}-{n}"]) for n in range(30)
    )
    starts = [float(output_of(pool, sent.id)) for sent in pool.submit(chain)[1:]]
    check(starts, sorted(starts))
    report("one job hands over to the next", [b - a for a, b in pairwise(starts)])

    # No peer has this label, so running the tasks takes nothing from the measurement.
    idle = TaskRequest(LANE, ["echo", "hello"], needs=["no-such-label"], job=job)
    latency("submit one", lambda: pool.submit([idle])[0].status, "accepted", 500)
    # Each is read once, as a peer paces a read that is repeated.
    ids = [task.id for task in pool.tasks(LANE, job=job)]
    latency("read one", lambda: pool.task(ids.pop()).state, "waiting", 500)
    many = [idle] * options.tasks
    rate("submit many", lambda: (sent.stored for sent in pool.submit(many)), [True] * len(many), 1)
    pool.cancel_job(LANE, job)
    pool.wait_for_job(LANE, job)
    expected = ["cancelled"] * (len(many) + 500)
    rate("read many", lambda: (task.state for task in pool.finished(LANE, job=job)), expected, 1)


@over_https()
def time_cli(options: argparse.Namespace) -> None:
    """The first commands of each row start or warm the resident JVM, and show as its slowest."""
    pool = Client()
    submit = "submit", f"--lane={LANE}"
    ids: list[str] = []
    latency("submit", lambda: ids.append(allot(*submit, "--", "echo", "hi").strip()), None, 51)
    check([output_of(pool, each) for each in ids], ["hi\n"] * 51)
    latency("submit --wait", lambda: allot(*submit, "--wait", "--", "echo", "hi"), "hi\n", 7)
    latency("status", lambda: "slots" in allot("status"), True, 21)
    sbatch = "slurm", "sbatch", "--parsable", "--hold", "-A", LANE, "-o/dev/null", "--wrap=true"
    jobs: list[str] = []
    latency("sbatch", lambda: jobs.append(allot(*sbatch).strip()), None, 51)
    latency("squeue", lambda: set(allot("slurm", "squeue", "-ho%i").split()), set(jobs), 51)
    allot("slurm", "scancel", *jobs)

    source = f"seq 1000000000 | head -c {options.output_mib}M"

    def digest(command: str) -> bytes:
        return subprocess.check_output(f"{command} | cksum", shell=True, stderr=subprocess.DEVNULL)

    remote, expected = (
        f"'{LAUNCHER}' submit --lane={LANE} --wait -- sh -c '{source}'",
        digest(source),
    )
    latency(f"{options.output_mib} MiB through a local pipe", lambda: digest(source), expected, 1)
    latency("the same through submit --wait", lambda: digest(remote), expected, 1)


def time_bulk(options: argparse.Namespace) -> None:
    """Twice, as the first round also pays for the peers' compiling."""
    for _ in range(2):
        time_large_job(options.tasks)


def time_large_job(count: int) -> None:
    pool, job, items = Client(), f"bulk-{uuid.uuid4().hex[:8]}", range(1, count + 1)
    submit = "submit", f"--lane={LANE}", f"--array=1-{count}"

    def timed(name: str, *words: str) -> list[str]:
        began = time.perf_counter()
        printed = allot(*words)
        report(name, [time.perf_counter() - began])
        return printed.splitlines()

    # No peer has this label, so running the tasks takes nothing from the measurement.
    idle = f"--job={job}", "--needs=no-such-label", "--", "echo", "{}"
    timed(f"submit --array of {count:,}", *submit, *idle)
    rows = map(str.split, timed("queue of those", "queue", f"--job={job}")[1:])
    check([(row[1], row[-1]) for row in rows], [(f"{job}:{n}", str(n)) for n in items])

    job += "-run"
    timed("submit as many that run at once", *submit, f"--job={job}", "--sleep=0")
    pool.wait_for_job(LANE, job)
    rows = map(str.split, timed("job tasks of those", "job", "tasks", job)[1:])
    expected = sorted(f"{job}:{n} succeeded" for n in items)
    check(sorted(f"{row[1]} {row[4]}" for row in rows), expected)
    logs = timed("job logs of those", "job", "logs", "--headers", job)
    check(logs, [line for n in items for line in (f"==> {job}:{n} <==", "slept 0 ms")])


def spin(seconds: float) -> float:
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass
    return seconds


def square(number: int) -> int:
    return number * number


def time_calls(small: futures.Executor, large: futures.Executor, count: int) -> None:
    numbers = range(count)
    squares = list(map(square, numbers))

    def one_at_a_time() -> Iterator[int]:
        return (future.result() for future in [small.submit(square, n) for n in numbers])

    latency("the first call", lambda: small.submit(square, 3).result(), 9, 1)
    rate(f"map of {count:,} small calls", lambda: small.map(square, numbers), squares, 3)
    rate("the same by submit", one_at_a_time, squares, 3)
    latency("one call", lambda: small.submit(square, 3).result(), 9, 200)

    draw = random.Random(1)
    uneven = [min(2, draw.paretovariate(0.8) / 10_000) for _ in range(count // 5)]
    for name, times in ("uneven", uneven), ("long last", [0.0] * (count // 5) + [2.0] * CORES):
        floor_s = max(*times, sum(times) / CORES)
        name = f"map, {name}; the floor is {1000 * floor_s:,.0f} ms"
        latency(name, lambda: list(small.map(spin, times)), times, 1)  # noqa: B023

    for megabytes, runs in (1, 9), (100, 5):
        data = os.urandom(megabytes * 10**6)
        tail = data[-8:]
        name = f"a call with {megabytes} MB"
        latency(name, lambda: large.submit(tail_of, data).result(), tail, runs)  # noqa: B023


def tail_of(data: bytes) -> bytes:
    return data[-8:]


def time_executor(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o777)
        with Executor(LANE) as small, Executor(LANE, shared_folder=folder) as large:
            time_calls(small, large, options.calls)


def time_starts_with_files() -> None:
    """The kinds take turns, so that a change of load strikes them alike."""
    pool = Client()
    stamp = ["date", "+%s.%N"]
    tasks = {"from submit to start": TaskRequest(LANE, stamp)}
    for count, size in (1, 1000), (100, 10_000), (10_000, 10_000):
        sent = pool.files(LANE).send_as({f"src/{n}": os.urandom(size) for n in range(count)})
        tasks[f"with {count:,} cached files"] = TaskRequest(LANE, stamp, send=[sent])
    times_s: dict[str, list[float]] = {name: [] for name in tasks}
    for _ in range(300):
        for name, task in tasks.items():
            began = time.time()
            times_s[name].append(float(output_of(pool, pool.run(task).id)) - began)
    for name, times in times_s.items():
        report(name, times[100:])


def time_a_gibibyte(folder: Path) -> None:
    job, file = uuid.uuid4().hex, folder / "large"
    with file.open("wb") as out:
        out.writelines(os.urandom(1 << 20) for _ in range(1024))
        out.flush()
        os.fsync(out.fileno())

    def timed(name: str, words: str) -> None:
        cpu_s = busy_cpu_s()
        latency(name, lambda: type(allot(*words.split())), str, 1)
        print(f"    {busy_cpu_s() - cpu_s:.1f} s of CPU")

    submit = f"submit --lane {LANE} --send {file} --hold --job {job}"
    timed("send 1 GiB", f"{submit} -- true")
    timed("send it again", f"{submit} -- true")
    pool = Client()
    pool.release_job(LANE, job)
    latency("a peer fetches it", lambda: pool.wait_for_job(LANE, job)[0].succeeded, 1, 1)
    maker = "head -c 1G /dev/urandom >new; cksum <new; date +%s.%N"
    job += "-made"
    made = pool.run(TaskRequest(LANE, script=maker, collect=["new"], job=job, key=f"{job}:0"))
    checksum, ended_at = output_of(pool, made.id).splitlines()
    report("collect 1 GiB", [time.time() - float(ended_at)])
    timed("job get", f"job get {job} {folder}")
    with (folder / "0/new").open("rb") as got:
        check(subprocess.check_output(["cksum"], stdin=got, text=True).strip(), checksum)


def time_files(_: argparse.Namespace) -> None:
    time_starts_with_files()
    for _run in range(3):
        with tempfile.TemporaryDirectory() as folder:
            time_a_gibibyte(Path(folder))


PARTS = {
    "commands": time_commands,
    "executor": time_executor,
    "client": time_client,
    "cli": time_cli,
    "bulk": time_bulk,
    "files": time_files,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="*", choices=PARTS, default=PARTS)
    rivals = benchmark_rivals.BY_NAME
    parser.add_argument("--rivals", nargs="*", choices=rivals, default=["processes"])
    parser.add_argument("--peers", type=int, default=4)
    parser.add_argument("--slots", type=int, default=max(1, CORES // 2), help="of each peer")
    parser.add_argument("--commands", type=int, default=15_000, help="in each of four bursts")
    parser.add_argument("--calls", type=int, default=10_000)
    parser.add_argument("--tasks", type=int, default=100_000, help="to submit and list")
    parser.add_argument("--output-mib", type=int, default=1024)
    parser.add_argument("peer_options", nargs="*", help="after --, such as a --file-store")
    options = parser.parse_args()
    if options.parts:
        with new_pool(options.peers, options.slots, options.peer_options):
            for part in options.parts:
                print(part, flush=True)
                PARTS[part](options)
    for rival in options.rivals:
        print(rival, flush=True)
        with rivals[rival](CORES) as executor:
            time_calls(executor, executor, options.calls)


if __name__ == "__main__":
    main()
