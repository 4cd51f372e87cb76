"""A record's verdict, for people."""

import math
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

from blackbox import record
from blackbox.checks import judge
from blackbox.checks.fairness import cpu_share, flood_errors, share_errors, slots_charged
from blackbox.checks.recovery import failover_times
from blackbox.checks.results import unwitnessed_steps_back
from blackbox.checks.witnesses import feats
from blackbox.history import History

EXAMPLES = 3
LONGEST_DETAIL = 700


def verdict(file: Path, title: str) -> tuple[bool, str]:
    """Whether every promise held, and a few lines that say what was seen."""
    history = History(record.read(file))
    details = defaultdict(list)
    for violation in judge(history):
        details[violation.check].append(violation.detail)
    lines = [f"{'FAIL' if details else 'ok  '} {title}: {', '.join(_figures(history))}"]
    for check, found in details.items():
        lines.append(f"     {check} ({len(found)})")
        lines += [f"       {_shorten(detail)}" for detail in found[:EXAMPLES]]
    if details:
        lines.append(f"     record: {file}")
    return not details, "\n".join(lines)


def _shorten(detail: str) -> str:
    half = LONGEST_DETAIL // 2
    return detail if len(detail) <= LONGEST_DETAIL else f"{detail[:half]} … {detail[-half:]}"


def _figures(history: History) -> list[str]:
    statuses = Counter(s.status for tries in history.submissions.values() for s in tries)
    last = max((call.answered for call in history.calls), default=history.began)
    figures = [
        f"{last - history.began:.0f} s",
        f"{len(history.finished)} results",
        f"{sum(task['attempts'] > 1 for task in history.finished.values())} rerun",
        f"{statuses['refused']} refused",
        f"{statuses['unknown']} unknown",
        f"{len(history.removals)} removals",
        f"{max((v.reply['epoch'] for v in history.replies('/v1/peers')), default=0)} epochs",
    ]
    if unjudged := unwitnessed_steps_back(history):
        figures.append(f"{unjudged} claims taken back and not judged")
    if history.marks("fault"):
        figures += [f"{count} {what}" for what, count in feats(history).items()]
    for window in history.marks("flooded"):
        worst = max(map(abs, flood_errors(history, window).values()), default=math.inf)
        used = sum(slots_charged(history, window).values())
        figures.append(f"shares within {worst:.1%} of {used:.0f} slots in use")
    for window in history.marks("backlogged"):
        worst = max(map(abs, share_errors(history, window).values()))
        figures.append(f"shares within {worst:.1%}")
    for window in history.marks("cpu-due"):
        part, cores = cpu_share(history, window)
        figures.append(f"{window.data['lane']} had {part:.1%} of {cores:.1f} cores")
    figures += [mark.data["text"] for mark in history.marks("figure")]
    for death in history.marks("failover"):
        figures.append(f"failover in {max(failover_times(history, death).values()):.2f} s")
        # A machine that is short of CPU misses the deadline too, and this tells the two apart.
        before = [c.answered - c.sent for c in history.replies("/v1/peers") if c.sent < death.at]
        figures.append(f"a trivial call before it in {median(before or [0]) * 1000:.0f} ms")
    return figures
