"""What a run shows, as lines of text."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from blackbox.starts.team import Start

# The tasks of one job are sent within this time of each other, and jobs lie further apart.
JOB_GAP_S = 3.0
LEAST_JUDGED_SLOTS = 20


def quantile_ms(seconds: Iterable[float], part: float) -> float:
    ordered = sorted(seconds)
    return 1000 * ordered[math.ceil(part * len(ordered)) - 1] if ordered else 0


def spread(seconds: Iterable[float]) -> str:
    ordered = sorted(seconds)
    if not ordered:
        return "none"
    return " / ".join(f"{quantile_ms(ordered, part):.1f}" for part in (0.5, 0.9, 0.99, 1))


def waits_s(starts: Iterable[Start]) -> list[float]:
    """A report is one datagram, so a lossy network leaves some starts without a time."""
    return [start.reported[0] - start.sent for start in starts if start.reported]


def waits(title: str, lanes: list[list[Start]]) -> str:
    """Tasks whose first peer was lost are given apart, as they must wait for its removal."""
    starts = [start for lane in lanes for start in lane]
    by_lane = [waits_s(start for start in lane if start.attempts <= 1) for lane in lanes]
    repeated = waits_s(start for start in starts if start.attempts > 1)
    unreported = sum(not start.reported for start in starts)
    return (
        f"{title}: wait {spread(wait for lane in by_lane for wait in lane)}"
        f" | worst lane's p99 {max(quantile_ms(lane, 0.99) for lane in by_lane):.1f}"
        f" | ack {spread(start.acknowledged - start.sent for start in starts)}"
        f" | launch {spread(start.launch_s for start in starts if start.launch_s is not None)}"
        f" | {len(starts)} tasks"
        + (f", {unreported} unreported" if unreported else "")
        + (f", {len(repeated)} on lost peers: {spread(repeated)}" if repeated else "")
    )


def slow_stages(starts: Iterable[Start]) -> str:
    """By the pool's own account, and then the whole way of typical and of the slowest starts."""
    starts = list(starts)
    stages: Counter[str] = Counter()
    for start in starts:
        stages.update(start.slow_start)
    parts = (f"{name[:-3]} {ms / stages.total():.0%}" for name, ms in stages.most_common() if ms)
    timed = sorted(
        (start for start in starts if start.timing and start.reported and start.attempts <= 1),
        key=lambda start: start.reported[0] - start.sent,
    )
    bands = {
        "middle fifth": timed[len(timed) * 2 // 5 : len(timed) * 3 // 5],
        "slowest 1%": timed[len(timed) * 99 // 100 :],
    }
    ways = (f"\n  {name}, mean ms: {mean_way(band)}" for name, band in bands.items() if band)
    return (", ".join(parts) or "none") + "".join(ways)


def way_s(start: Start) -> dict[str, float]:
    """The parts add up to its wait. A way there is taken for half of its round trip."""
    timing = start.timing
    way = {
        "client": (start.acknowledged - start.sent - timing["total"]) / 2,
        **{name: timing[name] for name in ("http", "turn", "gateway")},
        "to owner": timing["link"] / 2,
    }
    if start.slow_start:
        way |= {name[:-3]: ms / 1000 for name, ms in start.slow_start.items()}
    else:
        way |= {"commit": timing["owner"], "launch": start.launch_s or 0}
    rest = "report" if start.slow_start else "delivery and report"
    return way | {rest: start.reported[0] - start.sent - sum(way.values())}


def mean_way(starts: list[Start]) -> str:
    sums: dict[str, float] = defaultdict(float)
    for start in starts:
        for name, seconds in way_s(start).items():
            sums[name] += seconds
    return ", ".join(f"{name} {1000 * seconds / len(starts):.1f}" for name, seconds in sums.items())


def slots_held(starts: Iterable[Start], since: float, until: float) -> float:
    """A task's charge is spread evenly over its run."""
    slot_s = sum(
        start.charged_ms / 1000 * inside / (start.ran_until - start.ran_from)
        for start in starts
        if (inside := min(until, start.ran_until) - max(since, start.ran_from)) > 0
    )
    return slot_s / (until - since)


def share_error(slots: dict[str, float], weights: dict[str, float]) -> float | None:
    """That of the worst backlogged team. None if all are due too few slots to judge."""
    unit = sum(slots.values()) / sum(weights.values())
    dues = {lane: unit * weight for lane, weight in weights.items()}
    judged = [lane for lane, due in dues.items() if due >= LEAST_JUDGED_SLOTS]
    return max((abs(slots[lane] / dues[lane] - 1) for lane in judged), default=None)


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
            waits(f"job at {sent - began:.0f} s", [job])
            + f", all accepted after {accepted_s:.2f} s and started after {running_s:.2f} s"
        )
    return lines


def cpu_shares(teams: list[list[Start]]) -> str:
    """The backlogged teams have equal weights."""
    seconds = [sum(start.cpu_ms for start in starts) / 1000 for starts in teams]
    mean = sum(seconds) / len(seconds)
    error = max(abs(each / mean - 1) for each in seconds) if mean else 0
    return f"backlogs: {sum(seconds):.0f} s of CPU, the worst team {error:.1%} off their mean"
