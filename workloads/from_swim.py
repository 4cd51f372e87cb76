#!/usr/bin/env python3
"""Prints a workload with the job times and sizes of one hour of a SWIM trace.

The traces are from the SWIM project (Yanpei Chen and others, UC Berkeley;
github.com/SWIMProjectUCB/SWIM). The teams and the task lengths are made up.
"""

import argparse
import json
import math
import random
from pathlib import Path

BYTES_A_TASK = 256 << 20
WARMUP_S = 120
WINDOW_S = 600
LONGEST_TASK_S = 10
TEAMS = [f"interactive/t{n}" for n in range(1, 7)]
TEAM_WEIGHT = 3 / 4 / len(TEAMS)
BATCH_WEIGHTS = {f"batch/t{n}": w for n, w in enumerate([60, 30, 20, 15, 12, 10], start=1)}


def read_jobs(trace: Path, hour: int) -> list[tuple[float, int]]:
    """Each job's second and its tasks, with the hour squeezed into the window."""
    rows = [line.split() for line in trace.read_text(encoding="utf-8-sig").splitlines()]
    return [
        (WARMUP_S + int(row[1]) % 3600 * WINDOW_S / 3600, math.ceil(int(row[3]) / BYTES_A_TASK))
        for row in rows
        if row and int(row[1]) // 3600 == hour
    ]


def job_streams(jobs: list[tuple[float, int]], share: int, seed: int) -> list[dict[str, object]]:
    """Gives each job to a team that it leaves under its share, and cuts it down if none would be."""
    draw = random.Random(seed)
    sent: dict[str, list[tuple[float, int]]] = {team: [] for team in TEAMS}
    streams: list[dict[str, object]] = []
    for second, wanted in jobs:
        room = {
            team: share - sum(tasks for at, tasks in sent[team] if at + LONGEST_TASK_S >= second)
            for team in TEAMS
        }
        tasks = min(max(1, wanted), max(room.values()))
        if tasks > 0:
            team = draw.choice([team for team in TEAMS if room[team] >= tasks])
            sent[team].append((second, tasks))
            streams.append(
                {
                    "lane": team,
                    "arrival": {"burst": tasks, "every_s": 2 * WINDOW_S},
                    "from_s": round(second, 2),
                    "to_s": round(second + 1, 2),
                    "duration_ms": {"log_normal": [2000, 0.7, 50, LONGEST_TASK_S * 1000]},
                    "watch_wait": True,
                }
            )
    return streams


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path, help="such as FB-2009_samples_24_times_1hr_0.tsv")
    parser.add_argument("hour", type=int, help="counted from 0")
    parser.add_argument("--peers", type=int, default=400)
    parser.add_argument("--slots", type=int, default=8, help="of each peer")
    given = parser.parse_args()
    try:
        jobs = read_jobs(given.trace, given.hour)
    except (OSError, ValueError, IndexError) as error:
        parser.error(f"{given.trace} cannot be read as a SWIM trace: {error}")
    if not jobs:
        parser.error(f"{given.trace} has no job in hour {given.hour}")
    slots = given.peers * given.slots
    backlogs: list[dict[str, object]] = [
        {
            "lane": lane,
            "arrival": {"outstanding": slots // 2},
            "duration_ms": {"log_uniform": [50, 600_000]},
        }
        for lane in BATCH_WEIGHTS
    ]
    workload = {
        "about": f"Jobs under their teams' shares, with the times and sizes of hour {given.hour} of"
        f" {given.trace.name} (SWIM), on a pool that batch work fills.",
        "seed": given.hour,
        "run_s": WARMUP_S + WINDOW_S,
        "warmup_s": WARMUP_S,
        "pool": [{"peers": given.peers, "slots": given.slots}],
        "lanes": {"interactive": 3, **dict.fromkeys(TEAMS, 1), "batch": 1, **BATCH_WEIGHTS},
        "streams": backlogs + job_streams(jobs, int(0.9 * TEAM_WEIGHT * slots), given.hour),
    }
    print(json.dumps(workload))


if __name__ == "__main__":
    main()
