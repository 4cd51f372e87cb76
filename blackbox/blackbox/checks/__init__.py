"""The checks. Each is a function from a history to the violations that it finds, as sentences."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from blackbox.checks import conservation, durability, fairness, lanes, recovery, results, runs
from blackbox.history import History

Check = Callable[[History], Iterator[str]]


@dataclass(frozen=True)
class Violation:
    check: str
    detail: str


def expectations_held(history: History) -> Iterator[str]:
    for mark in history.marks("expectation"):
        if not mark.data["held"]:
            yield f"{mark.data['promise']}, at {history.when(mark.at)}: not so: {mark.data['what']}"


def run_was_whole(history: History) -> Iterator[str]:
    """A run that was cut short, or that did nothing, proves nothing."""
    if not history.marks("finished"):
        yield "the record has no end"
    if not history.runs:
        yield "no task ran"


def no_internal_error(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.status == 500:
            yield f"{history.cite(call)}: {call.reply}"


CHECKS: list[Check] = [
    conservation.never_more_than_minted,
    conservation.spent_only_grows,
    conservation.final_audit_balances,
    conservation.each_result_charged_once,
    conservation.charge_is_time_run,
    durability.accepted_gets_result,
    durability.refused_never_runs,
    durability.minority_refuses,
    durability.no_false_not_found,
    results.one_id_for_each_key,
    results.repeats_are_recognised,
    results.one_result_everywhere,
    results.reads_never_go_back,
    results.feed_exactly_once,
    results.cancel_gives_result,
    results.jobs_add_up,
    runs.result_is_true,
    runs.attempt_starts_once,
    runs.second_start_needs_loss,
    runs.at_most_once,
    runs.retries_are_used,
    runs.nothing_reruns,
    runs.slots_not_exceeded,
    fairness.shares_follow_weights,
    recovery.views_agree,
    recovery.removed_is_fenced,
    recovery.cut_off_peer_freezes,
    recovery.holdings_return,
    recovery.failover_is_quick,
    recovery.peers_stay_up,
    lanes.caps_hold,
    lanes.paused_lane_waits,
    lanes.tree_applies_whole,
    no_internal_error,
    expectations_held,
    run_was_whole,
]


def judge(history: History) -> list[Violation]:
    return [Violation(check.__name__, detail) for check in CHECKS for detail in check(history)]
