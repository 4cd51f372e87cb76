"""The phases of a site's day, for teams whose weights follow Zipf's law."""

import subprocess
import threading
import time
from dataclasses import dataclass

ARRIVE_OVER_S = 8
# The pool promises shares over ten minutes.
JUDGED_FROM_S = 600
MOST_SHARE_ERROR = 0.05
# With it a trickle is within its sure share on a pool of a hundred slots too.
TRICKLE_WEIGHT = 8.0
USUAL_MS = (50, 600_000)
BRIEF_MS = (50, 30_000)

# The seconds of each, and the p99 in ms that it aims for.
DAY = {
    "idle": (60, 60),
    "surge": (20, 500),
    "settling": (55, None),
    "steady": (240, 60),
    "churn": (60, 100),
    "calm": (30, None),
    "cut": (80, None),
    "return": (30, 250),
    # Long tasks, and those that were waiting, must first make way for the brief ones.
    "quickening": (300, None),
    "rapid": (120, 100),
}


@dataclass(frozen=True)
class Phase:
    name: str
    since: float
    until: float
    target_ms: int | None


def timetable(began: float, scale: float, lasts: dict[str, int]) -> dict[str, Phase]:
    phases = {}
    for name, (seconds, target_ms) in DAY.items():
        phases[name] = Phase(name, began, began + lasts.get(name, scale * seconds), target_ms)
        began = phases[name].until
    return phases


def weights(teams: int) -> dict[str, float]:
    return {f"backlog-{rank}": round(12 / rank, 4) for rank in range(1, teams + 1)}


def lengths_ms(brief_since: float, scale: float) -> tuple[float, float]:
    least, most = USUAL_MS if time.time() < brief_since else BRIEF_MS
    return least, max(least, scale * most)


def run_at(phase: Phase, command: str, failures: list[str]) -> threading.Timer:
    def run() -> None:
        if code := subprocess.run(command, shell=True, check=False).returncode:
            failures.append(f"the command of the phase {phase.name} exited with {code}")

    timer = threading.Timer(phase.since - time.time(), run)
    timer.start()
    return timer
