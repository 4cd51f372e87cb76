"""The clients' clock, and waiting by it."""

import time
from collections.abc import Callable

DAY_S = 86_400
_WALL_OFFSET = time.time() - time.monotonic()


def now() -> float:
    """Seconds of wall time that never go back."""
    return time.monotonic() + _WALL_OFFSET


def wall_clock_step_s() -> float:
    """How far the host's clock has been set since the start, as after a pause of its machine."""
    return time.time() - now()


def wait_until(condition: Callable[[], object], limit_s: float) -> bool:
    deadline = now() + limit_s
    while not condition():
        if now() > deadline:
            return False
        time.sleep(0.2)
    return True
