"""The clients' clock, and waiting by it."""

import time
from collections.abc import Callable

DAY_S = 86_400
_WALL_OFFSET = time.time() - time.monotonic()


def now() -> float:
    """Seconds of wall time that never go back."""
    return time.monotonic() + _WALL_OFFSET


def wait_until(condition: Callable[[], object], limit_s: float) -> bool:
    deadline = now() + limit_s
    while not condition():
        if now() > deadline:
            return False
        time.sleep(0.2)
    return True
