"""Locks $LOCK and computes. It has $LEFT_S of work left when the file $SWITCH appears."""

import fcntl
import os
import time
from pathlib import Path

if __name__ == "__main__":
    with Path(os.environ["LOCK"]).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        while not Path(os.environ["SWITCH"]).exists():
            pass
        until = time.process_time() + float(os.environ["LEFT_S"])
        while time.process_time() < until:
            pass
