"""The command line."""

import argparse
import os
import queue
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blackbox.attach import attach
from blackbox.report import verdict
from blackbox.rig import cgroup, cpu, sandbox
from blackbox.rig.peer import Build
from blackbox.scenarios import SCENARIOS
from blackbox.scenarios.stage import Stage

CORES_PER_SCENARIO = 4
# Enough for the peers of any scenario that pins them, and for its clients.
CORES_ALONE = 16


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="blackbox/run", description="Checks allot's promises from outside."
    )
    add = parser.add_argument
    add("scenarios", nargs="*", metavar="SCENARIO", help="default: the whole set")
    add("--list", action="store_true", help="name the scenarios")
    add("--seed", type=int, nargs="+", default=[1], help="run each scenario with each seed")
    add("--jobs", type=int, help=f"scenarios at once; default: one for {CORES_PER_SCENARIO} cores")
    add("--out", type=Path, help="keep all records here; tasks must be able to reach it")
    add("--allot", type=Path, default=Path(__file__).parents[2] / "allot", help="what to test")
    add("--previous", type=Path, help="an older allot, which each peer runs until it restarts")
    add("--next", type=Path, help="the allot that formats/next_release.py prints")
    add("--recheck", type=Path, nargs="+", metavar="RECORD", help="judge records again")
    add("--inside", action="store_true", help=argparse.SUPPRESS)
    add = parser.add_argument_group(
        "a pool that others run (the token is ALLOT_TOKEN)"
    ).add_argument
    add("--url", help="its peers, comma separated")
    add("--ca", default=os.environ.get("ALLOT_CA"), help="its certificate; default: ALLOT_CA")
    add("--lane", action="append", default=[], help="a lane that nobody else uses; default: all")
    add("--seconds", type=float, default=60, help="how long to load it")
    options = parser.parse_args()
    if unknown := set(options.scenarios) - set(SCENARIOS):
        parser.error(f"no scenario {', '.join(sorted(unknown))}; see --list")
    if options.url and "ALLOT_TOKEN" not in os.environ:
        parser.error("--url needs ALLOT_TOKEN")
    if options.jobs is not None and options.jobs < 1:
        parser.error("--jobs must be at least 1")
    return options


def show(file: Path, title: str) -> bool:
    passed, text = verdict(file, title)
    print(text, flush=True)
    return passed


def build_of(options: argparse.Namespace) -> Build:
    later = options.next.absolute() if options.next else None
    return Build(options.allot.absolute(), (options.previous or options.allot).absolute(), later)


def play(name: str, seed: int, build: Build, out: Path, cpus: list[int]) -> bool:
    folder = out / f"{name}-{seed}"
    folder.mkdir()
    arguments = [name, "--inside", f"--seed={seed}", f"--out={folder}"]
    arguments += [f"--allot={build.allot}", f"--previous={build.previous}"]
    arguments += [f"--next={build.next}"] if build.next else []
    command = sandbox.wrap([sys.executable, "-P", "-m", "blackbox", *arguments])
    done = subprocess.run(cpu.pinned(cpus, command))
    if done.returncode > 1 or not (folder / "record.jsonl").exists():
        print(f"FAIL {name} --seed {seed}: the sandbox ended with {done.returncode}")
    return done.returncode == 0


def play_alone(plays: list[tuple[str, int]], build: Build, out: Path) -> list[bool]:
    """Side by side only if each can have CPUs of its own."""
    cpus, seats = cpu.allowed(), queue.Queue[list[int]]()
    count = max(1, len(cpus) // CORES_ALONE)
    for number in range(count):
        seats.put(cpus[number * len(cpus) // count : (number + 1) * len(cpus) // count])

    def play_seated(name: str, seed: int) -> bool:
        seat = seats.get()
        try:
            return play(name, seed, build, out, seat)
        finally:
            seats.put(seat)

    with ThreadPoolExecutor(count) as threads:
        return list(threads.map(lambda p: play_seated(*p), plays))


def play_all(options: argparse.Namespace, out: Path) -> bool:
    cgroup.make_room()
    build = build_of(options)
    # This builds them, which needs the network that the sandboxes lack.
    for allot in {build.allot, build.previous, build.next or build.allot}:
        subprocess.run([allot, "--version"], check=True)
    names = options.scenarios or [name for name, s in SCENARIOS.items() if s.by_default]
    jobs = options.jobs or max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCENARIO)
    plays = dict.fromkeys((name, seed) for seed in options.seed for name in names)
    together = [(name, seed) for name, seed in plays if not SCENARIOS[name].alone]
    with ThreadPoolExecutor(jobs) as threads:
        passed = list(threads.map(lambda p: play(p[0], p[1], build, out, cpu.allowed()), together))
    passed += play_alone([p for p in plays if p not in together], build, out)
    print(f"{sum(passed)} of {len(passed)} passed")
    return all(passed)


def run(options: argparse.Namespace) -> bool:
    if options.list:
        for name, scenario in SCENARIOS.items():
            on_request = "" if scenario.by_default else "(On request.) "
            print(f"{name:24}{on_request}{scenario.story.__doc__}")
        return True
    if options.recheck:
        return all([show(file, str(file)) for file in options.recheck])  # noqa: C419
    seed = options.seed[0]
    if options.inside:
        (name,) = options.scenarios
        Stage(SCENARIOS[name], seed, build_of(options), options.out).play()
        return show(options.out / "record.jsonl", f"{name} --seed {seed}")
    out: Path = (options.out or Path(tempfile.mkdtemp(prefix="allot-blackbox-"))).absolute()
    out.mkdir(parents=True, exist_ok=True)
    if not options.out:
        out.chmod(0o755)
    if options.url:
        urls, token, file = options.url.split(","), os.environ["ALLOT_TOKEN"], out / "record.jsonl"
        attach(urls, token, options.ca, options.lane, options.seconds, seed, file)
        passed = show(file, options.url)
    else:
        passed = play_all(options, out)
    if passed and not options.out:
        shutil.rmtree(out)
    return passed


def main() -> None:
    try:
        sys.exit(0 if run(parse()) else 1)
    except (OSError, ValueError, subprocess.CalledProcessError) as error:
        print(f"blackbox: {error}", file=sys.stderr)
        sys.exit(2)


if __name__ == "__main__":
    main()
