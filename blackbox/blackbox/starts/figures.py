"""What a run shows, as lines of text."""

import math
from collections.abc import Iterable

from blackbox.starts.team import Start

# The tasks of one job are sent within this time of each other, and jobs lie further apart.
JOB_GAP_S = 3.0


def spread(seconds: Iterable[float]) -> str:
    ordered = sorted(seconds)
    if not ordered:
        return "none"
    ranks = (math.ceil(part * len(ordered)) for part in (0.5, 0.9, 0.99, 1))
    return " / ".join(f"{1000 * ordered[rank - 1]:.1f}" for rank in ranks)


def waits(title: str, starts: list[Start]) -> str:
    """A report is one datagram, so a lossy network leaves some starts without a time."""
    timed = [start for start in starts if start.reported]
    lost = f", {len(starts) - len(timed)} unreported" if len(timed) < len(starts) else ""
    return (
        f"{title}: wait {spread(start.reported[0] - start.sent for start in timed)}"
        f" | ack {spread(start.acknowledged - start.sent for start in starts)}"
        f" | launch {spread(start.launch_s for start in timed if start.launch_s is not None)}"
        f" | {len(starts)} tasks{lost}"
    )


def each_job(starts: list[Start], began: float) -> list[str]:
    jobs: list[list[Start]] = []
    for start in starts:
        if not jobs or start.sent - jobs[-1][-1].acknowledged > JOB_GAP_S:
            jobs.append([])
        jobs[-1].append(start)
    lines = []
    for job in jobs:
        sent = job[0].sent
        accepted_s = job[-1].acknowledged - sent
        running_s = max((start.reported[0] for start in job if start.reported), default=sent) - sent
        lines.append(
            waits(f"job at {sent - began:.0f} s", job)
            + f", all accepted after {accepted_s:.2f} s and started after {running_s:.2f} s"
        )
    return lines


def cpu_shares(teams: list[list[Start]]) -> str:
    """The backlogged teams have equal weights."""
    seconds = [sum(start.cpu_ms for start in starts) / 1000 for starts in teams]
    mean = sum(seconds) / len(seconds)
    error = max(abs(each / mean - 1) for each in seconds) if mean else 0
    return f"backlogs: {sum(seconds):.0f} s of CPU, the worst team {error:.1%} off their mean"
