"""A removed peer is fenced, its holdings return, and its work is taken over quickly."""

import itertools
import math
from collections.abc import Iterator

from blackbox.checks.conservation import complete_audits
from blackbox.history import POLLING_LAG_S, History, span
from blackbox.record import AUDITOR, Mark

RETURN_S = 60.0
FAILOVER_S = 3.0
FREEZE_S = 10.0
RERUN_S = 20.0
SIGNAL_S = 1.0


def removed_is_fenced(history: History) -> Iterator[str]:
    removed = {loss.incarnation: loss.at for loss in history.removals}
    for task in history.runs:
        removed_at = removed.get(task["result"]["peer"], math.inf)
        # Without a common clock, all that is known is that it ended after it was sent.
        ended = span(task)[1] if history.common_clock else history.first_sent(task)
        if ended > removed_at + POLLING_LAG_S:
            yield f"its peer was removed by {history.when(removed_at)}, and yet recorded {task}"


def cut_off_peer_freezes(history: History) -> Iterator[str]:
    for window in history.marks("cut-off"):
        for effect in history.effects:
            after_s = effect.at - window.data["since"]
            late = after_s > FREEZE_S + SIGNAL_S and effect.at < window.at
            if late and effect.host in window.data["hosts"]:
                yield f"task {effect.id} still ran on {effect.host}, {after_s:.1f} s into a split"


def holdings_return(history: History) -> Iterator[str]:
    audits = complete_audits(history)
    for removal in history.removals:
        for call in audits:
            due = call.sent > removal.at + RETURN_S or call.actor == AUDITOR
            held = sum(
                h["held_ms"] for h in call.reply["holders"] if h["peer"] == removal.incarnation
            )
            if due and held:
                yield (
                    f"{removal.incarnation} was removed by {history.when(removal.at)}, "
                    f"and still holds {held} ms in {history.cite(call)}"
                )
                break


def frozen_allowance_is_replaced(history: History) -> Iterator[str]:
    """While a shard is lost, audits say so, and the others go on with allowance minted anew."""
    for window in history.marks("frozen"):
        since = window.data["since"]
        before = [call.reply for call in complete_audits(history) if call.answered < since]
        during = [
            c for c in history.replies("/v1/ledger") if since < c.sent and c.answered < window.at
        ]
        for call in during:
            if not call.reply.get("unreachable_shards"):
                yield f"{history.cite(call)} names no shard, though one has no replica"
        if not before or not during:
            yield f"there is no audit from both before and after {history.when(since)}"
        elif (spent := during[-1].reply["spent_ms"]) <= (minted := before[-1]["minted_ms"]):
            yield f"the live shards spent {spent} ms, within the {minted} minted before the loss"


def failover_times(history: History, death: Mark) -> dict[str, float]:
    """For each probed lane, how long until a task sent after the death was stored and started."""
    times = dict.fromkeys(death.data["lanes"], math.inf)
    for task in history.runs:
        stored = history.stored.get(task["id"])
        if stored and task["lane"] in times and history.first_sent(task) > death.at:
            took = max(stored.call.answered, span(task)[0]) - death.at
            times[task["lane"]] = min(times[task["lane"]], took)
    return times


def failover_is_quick(history: History) -> Iterator[str]:
    for death in history.marks("failover"):
        for lane, took in failover_times(history, death).items():
            if took > FAILOVER_S:
                yield f"{lane} took {took:.2f} s to serve after {history.when(death.at)}"


def reruns_are_prompt(history: History) -> Iterator[str]:
    """A command whose peer stays `dead` starts again in about 15 s."""
    for death in history.marks("dead"):
        for task in history.runs:
            for start, again in itertools.pairwise(history.starts.get(task["key"], [])):
                if start.host in death.data["hosts"] and again.at > death.at + RERUN_S:
                    yield f"task {start.id} ran again only {again.at - death.at:.1f} s later"
