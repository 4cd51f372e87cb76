"""Spent plus held never exceeds minted, and no task is charged twice."""

import math
from collections.abc import Iterator

from blackbox.checks.overlap import regressions
from blackbox.history import POLLING_LAG_S, History, given_s, service_s, span, suspended_ms
from blackbox.record import AUDITOR, BASELINE, Call, Json
from blackbox.tasks import retries_used
from blackbox.tree import is_under, leaf_shares

# A peer only glances at whether a slowed command wants a CPU.
KEPT_ERROR_S = 0.5


def complete_audits(history: History) -> list[Call]:
    return [c for c in history.replies("/v1/ledger") if not c.reply.get("unreachable_shards")]


def never_more_than_minted(history: History) -> Iterator[str]:
    for call in history.replies("/v1/ledger"):
        audit = call.reply
        if (excess := audit["spent_ms"] + audit["held_ms"] - audit["minted_ms"]) > 0:
            yield f"{history.cite(call)}: spent plus held exceeds minted by {excess} ms"
        for holder in audit["holders"]:
            if holder["held_ms"] < 0:
                yield f"{history.cite(call)}: a negative balance, {holder}"


def spent_only_grows(history: History) -> Iterator[str]:
    forced = max((mark.at for mark in history.marks("forced")), default=0.0)
    audits = [call for call in complete_audits(history) if call.sent > forced]
    for earlier, later in regressions(audits, lambda c: c, lambda c: c.reply["spent_ms"]):
        yield (
            f"{history.cite(earlier)} had spent {earlier.reply['spent_ms']}, "
            f"then {history.cite(later)} only {later.reply['spent_ms']}"
        )


def final_audit_balances(history: History) -> Iterator[str]:
    audits = [call for call in complete_audits(history) if call.actor == AUDITOR]
    if not audits:
        yield "no peer gave an audit of all shards after healing"
    for call in audits:
        audit = call.reply
        gap = audit["minted_ms"] - audit["spent_ms"] - audit["held_ms"]
        if gap and not history.marks("forced"):
            yield f"{history.cite(call)}: minted less spent less held is {gap} ms"
        if sum(holder["held_ms"] for holder in audit["holders"]) != audit["held_ms"]:
            yield f"{history.cite(call)}: the holders do not add up to held_ms"


def each_result_charged_once(history: History) -> Iterator[str]:
    """At the end, each lane has spent exactly what the results under it were charged."""
    audits = complete_audits(history)
    final = [call.reply["lanes"] for call in audits if call.actor == AUDITOR]
    before: Json = next((call.reply["lanes"] for call in audits if call.actor == BASELINE), {})
    for lane in sorted({task["lane"] for task in history.finished.values()} | _leaves(history)):
        tasks = [task for task in history.finished.values() if is_under(task["lane"], lane)]
        charged = sum(task["result"]["charged_ms"] for task in tasks)
        earlier = before.get(lane, {}).get("spent_ms", 0)
        for spent in {lanes.get(lane, {}).get("spent_ms", 0) - earlier for lanes in final}:
            if spent != charged and not history.may_forget(lane):
                yield f"{lane} spent {spent} ms, but its {len(tasks)} results cost {charged} ms"


def _leaves(history: History) -> set[str]:
    """An `unrecorded` lane is used by the command line, whose requests are not in the record."""
    unrecorded = {mark.data["lane"] for mark in history.marks("unrecorded")}
    return set(leaf_shares(history.tree)) - unrecorded if history.own_pool else set()


def _least_run_ms(history: History, task: Json) -> float:
    """Every attempt that fails is charged, and not only the last."""
    request = history.request(task)
    if "command" not in request:
        return float(request["sleep_ms"])
    if task["key"] in history.foretold or task["key"] in history.lacked_file:
        return 0
    # A command's sleep goes on while it is slowed, and is paid for.
    sleep_s = float(request["env"]["SLEEP_S"])
    slowed = task["result"].get("slowed_ms")
    least_s = sleep_s - suspended_ms(task) / 1000 - (KEPT_ERROR_S if slowed else 0)
    earlier_s = [
        service_s(history.logged(start.id, start.attempt, start.at, start.at + sleep_s))
        for start in history.starts.get(task["key"], [])[:-1]
    ]
    return (least_s + min(earlier_s, default=sleep_s) * retries_used(request)) * 1000


def _most_run_ms(history: History, task: Json) -> float:
    """A slowed command may outrun its speed, but not the CPU that it had if it computes."""
    request, result = history.request(task), task["result"]
    if "command" not in request:
        return given_s(task) * 1000
    started, ended = span(task)
    awake_ms = (ended - started) * 1000 - suspended_ms(task)
    if int(request["env"].get("SPIN", 0)) < history.slots(task) or not result.get("slowed_ms"):
        return awake_ms
    computed_ms = min(result["slowed_ms"], result.get("cpu_ms", 0) / history.slots(task))
    progress_ms = awake_ms - result["slowed_ms"] + computed_ms + KEPT_ERROR_S * 1000
    return float(min(awake_ms, max(given_s(task) * 1000, progress_ms)))


def charge_is_time_run(history: History) -> Iterator[str]:
    for task in history.runs:
        request = history.request(task)
        slots = history.slots(task)
        ran_ms = _most_run_ms(history, task) * slots
        charged_ms = task["result"]["charged_ms"]
        too_much = charged_ms > ran_ms * 1.02 + 20 and not request.get("retries")
        too_little = charged_ms < _least_run_ms(history, task) * slots * 0.98 - 2
        if (too_much and history.true_clocks) or too_little:
            yield f"task {task['id']} ran {ran_ms:.0f} slot-ms and was charged {charged_ms}"


def charge_is_within_claim(history: History) -> Iterator[str]:
    """By the clients' clock, no task pays for a time at which it surely had no claim."""
    if any(mark.data["timers"] for mark in history.marks("clock")):
        return
    for id, task in history.finished.items():
        unclaimed = [s.call.sent for s in history.sightings[id] if s.task["attempts"] == 0]
        claimed_s = history.seen_finished(task) - max([history.first_sent(task), *unclaimed])
        most_ms = claimed_s * 1000 * history.slots(task) * 1.02 + 2
        if task["state"] == "lost" or task["attempts"] == 0:
            most_ms = 0
        if task["result"]["charged_ms"] > most_ms:
            yield f"it can have run for at most {most_ms:.0f} slot-ms: {task}"


def running_is_paid_for(history: History) -> Iterator[str]:
    """Without allowance a task does not start, so a peer holds some for as long as it runs one."""
    if not history.common_clock:
        return
    for call in complete_audits(history):
        holders = call.reply["holders"]
        paid = {h["peer"] for h in holders if h["role"] == "worker" and h["held_ms"] > 0}
        for task in history.runs:
            started, ended = span(task)
            during = started + 0.002 < call.sent and call.answered < ended - 0.002
            if during and not _is_paid_or_parked(history, task, paid, call):
                yield f"{history.cite(call)} has no deposit at the peer that ran {task}"


def _is_paid_or_parked(history: History, task: Json, paid: set[str], call: Call) -> bool:
    """An adopted run has no allowance from its first peer's removal until it is thawed."""
    if task["result"]["peer"] in paid:
        return True
    removal = history.adopted_from(task)
    if removal is None:
        return False
    thaws = [pause.until or math.inf for pause in history.pauses if pause.id == task["id"]]
    parked = removal.at - POLLING_LAG_S < call.answered and call.sent < max(thaws, default=0)
    return parked or removal.incarnation in paid
