"""Finds the angle at which a ball flies furthest, for several amounts of air drag."""

import itertools
import math
from concurrent.futures import as_completed

from allot import Executor, TaskRequest

SPEED = 50.0
GRAVITY = 9.81
STEP_S = 1e-4


def distance(drag: float, degrees: int) -> float:
    x = y = 0.0
    vx, vy = SPEED * math.cos(math.radians(degrees)), SPEED * math.sin(math.radians(degrees))
    while y >= 0:
        slowing = drag * math.hypot(vx, vy) * STEP_S
        vx, vy = vx - slowing * vx, vy - slowing * vy - GRAVITY * STEP_S
        x, y = x + vx * STEP_S, y + vy * STEP_S
    return x


def main() -> None:
    drags, angles = (0.0, 0.01, 0.05), range(25, 55, 5)
    flown: dict[tuple[float, int], float] = {}
    with Executor(TaskRequest("batch", job="sweep", time_limit_ms=60_000)) as pool:
        points = {pool.submit(distance, *each): each for each in itertools.product(drags, angles)}
        for future in as_completed(points):
            flown[points[future]] = future.result()
    for drag in drags:
        metres, degrees = max((flown[drag, degrees], degrees) for degrees in angles)
        print(f"drag {drag}: {metres:.0f} m at {degrees} degrees")


if __name__ == "__main__":
    main()
