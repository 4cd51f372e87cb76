"""On its first attempt it waits for SIGTERM, and then computes for $SAVE_S to save its work."""

import os
import signal
import sys
import time
from pathlib import Path


def _report(phase: str) -> None:
    with Path(os.environ["EFFECTS"]).open("a") as effects:
        effects.write(f"{phase} {' '.join(sys.argv[1:])} {time.time()}\n")


if __name__ == "__main__" and os.environ["ALLOT_ATTEMPT"] == "1":
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    while not signal.sigtimedwait([signal.SIGTERM], 0.1):
        _report("beat")
    _report("term")
    for _ in range(round(float(os.environ["SAVE_S"]) * 10)):
        until = time.process_time() + 0.1
        while time.process_time() < until:
            pass
        _report("beat")
    _report("saved")
    sys.exit(128 + signal.SIGTERM)
