"""The program of a metered command. It runs inside the task, and reports ten times a second.

It ends after $WORK_S seconds in which it was awake, once its children have computed for $CPU_S.
It holds $HOLD_MB of memory, and $GROWN_MB once it has been awake for $GROW_AT_S. It has $SPIN
children, which compute and do their best to stay awake.
"""

import ctypes
import os
import signal
import sys
import time
from pathlib import Path

TICK_S = 0.1
# A longer silence, less its wait for a CPU, is taken for a suspension, and is no work.
AWAKE_GAP_S = 0.3


def _start_spinner() -> int:
    if pid := os.fork():
        return pid
    os.setsid()
    # A timer that wakes it would undo a suspension that is only a SIGSTOP.
    libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
    event = (ctypes.c_int * 16)(0, 0, signal.SIGCONT)
    libc.timer_create(time.CLOCK_MONOTONIC, event, ctypes.byref(timer))
    libc.timer_settime(timer, 0, (ctypes.c_long * 4)(1, 0, 1, 0), None)
    while True:
        pass


def _cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _starved_s() -> float:
    """How long it has waited for a CPU."""
    return int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9


def main(me: str) -> None:
    work_s, hold_mb, grown_mb, grow_at_s, spin, work_cpu_s = (
        float(os.environ.get(name, 0))
        for name in ("WORK_S", "HOLD_MB", "GROWN_MB", "GROW_AT_S", "SPIN", "CPU_S")
    )
    spinners = [_start_spinner() for _ in range(int(spin))]
    held: list[bytes] = []
    awake_s, cpu_s, last, starved_s = 0.0, 0.0, time.time(), 0.0
    while awake_s < work_s or cpu_s < work_cpu_s or len(held) < hold_mb:
        wanted_mb = grown_mb if grown_mb and awake_s >= grow_at_s else hold_mb
        report_by = time.time() + TICK_S
        while len(held) < wanted_mb and time.time() < report_by:
            held.append(b"x" * (1 << 20))
        now, cpu_s = time.time(), sum(map(_cpu_s, spinners))
        before_s, starved_s = starved_s, _starved_s()
        with Path(os.environ["EFFECTS"]).open("a") as effects:
            effects.write(f"tick {me} {now} {cpu_s} {len(held)} {starved_s}\n")
        awake_s, last = awake_s + min(now - last, AWAKE_GAP_S + starved_s - before_s), now
        time.sleep(TICK_S)
    for spinner in spinners:
        os.kill(spinner, signal.SIGKILL)


if __name__ == "__main__":
    main(" ".join(sys.argv[1:]))
