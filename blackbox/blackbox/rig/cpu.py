"""The machine's CPUs, and other work that competes for them."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from blackbox.rig.sandbox import system


def allowed() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def choose(count: int) -> list[int]:
    """Sets CPUs aside for peers. The clients that start from now on keep to the others."""
    cpus = allowed()
    if len(cpus) <= count:
        raise RuntimeError(f"this scenario needs {count + 1} CPUs, and has {len(cpus)}")
    os.sched_setaffinity(0, cpus[count:])
    return cpus[:count]


def pinned(cpus: list[int], command: list[str]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cpus)), *command]


@contextlib.contextmanager
def busy_loops(cpus: list[int]) -> Iterator[None]:
    """One loop for each time that a CPU is named."""
    spin = ["sh", "-c", "while :; do :; done"]
    loops = [subprocess.Popen(pinned([cpu], spin)) for cpu in cpus]
    try:
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def unmount_cgroup() -> None:
    """Takes the CPU cgroup out of the sandbox's sight. On cgroup v2 the others go with it."""
    v1 = Path("/sys/fs/cgroup/cpu")
    system("umount", "--lazy", str(v1 if v1.resolve().is_mount() else v1.parent))


def idle_seconds(cpus: list[int]) -> float:
    """How long these CPUs have had nothing to run since the machine started, on average."""
    names = {f"cpu{cpu}" for cpu in cpus}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names)
    return ticks / os.sysconf("SC_CLK_TCK") / len(cpus)


def is_short() -> bool:
    """Whether more threads wanted a CPU in the last minute than the machine has."""
    return os.getloadavg()[0] > (os.cpu_count() or 1)
