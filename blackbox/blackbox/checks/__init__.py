"""The checks. Each is a function from a history to the violations that it finds, as sentences."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from blackbox.checks import (
    attempts,
    conservation,
    durability,
    fairness,
    holds,
    lanes,
    limits,
    membership,
    monitoring,
    pipelines,
    placement,
    recovery,
    replies,
    results,
    runs,
    slowing,
    suspension,
    witnesses,
)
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


CHECKS: list[Check] = [
    conservation.never_more_than_minted,
    conservation.spent_only_grows,
    conservation.final_audit_balances,
    conservation.each_result_charged_once,
    conservation.charge_is_time_run,
    conservation.charge_is_within_claim,
    conservation.running_is_paid_for,
    durability.accepted_gets_result,
    durability.refused_never_runs,
    durability.minority_refuses,
    durability.nothing_is_refused,
    durability.no_false_not_found,
    durability.expiry_is_on_time,
    results.one_id_for_each_key,
    results.repeats_are_recognised,
    results.one_result_everywhere,
    results.reads_never_go_back,
    results.feed_exactly_once,
    results.cancel_gives_result,
    results.jobs_add_up,
    runs.result_is_true,
    runs.ends_as_foretold,
    attempts.attempt_starts_once,
    attempts.second_start_needs_loss,
    attempts.synthetic_restart_needs_loss,
    attempts.starts_are_logged,
    attempts.at_most_once,
    attempts.retries_are_used,
    attempts.nothing_reruns,
    runs.slots_not_exceeded,
    runs.no_process_outlives,
    witnesses.attempts_never_overlap,
    witnesses.ended_task_stands_still,
    witnesses.long_task_is_kept,
    witnesses.task_outlives_a_crash,
    witnesses.every_machine_ran,
    witnesses.output_is_whole,
    witnesses.files_are_the_recorded_ones,
    witnesses.charge_is_time_awake,
    witnesses.workers_keep_to_their_token,
    pipelines.followers_wait,
    pipelines.followers_end_as_told,
    pipelines.job_states_are_true,
    pipelines.items_start_in_order,
    pipelines.stopped_job_starts_nothing,
    slowing.speeds_are_reported,
    slowing.slowing_names_its_cause,
    slowing.charge_follows_speed,
    slowing.commands_keep_to_slots,
    slowing.steady_lanes_are_hardly_slowed,
    slowing.sure_share_is_never_slowed,
    slowing.borrowers_keep_a_tenth,
    slowing.no_suspend_is_kept,
    slowing.no_suspend_keeps_to_sure_share,
    suspension.suspended_command_stands_still,
    suspension.nothing_is_stopped_for_a_share,
    suspension.nothing_is_stopped_in_secret,
    suspension.pauses_are_bounded,
    holds.devices_are_not_shared,
    holds.gpu_label_is_a_device,
    holds.after_is_kept,
    holds.job_limit_holds,
    holds.cordoned_peer_starts_nothing,
    limits.time_limit_is_run_time,
    limits.memory_is_not_overdrawn,
    fairness.shares_follow_weights,
    fairness.floods_follow_weights,
    fairness.lanes_get_their_due,
    fairness.sleepers_get_their_due,
    fairness.cpu_follows_weights,
    fairness.devices_follow_weights,
    fairness.usage_is_what_ran,
    membership.views_agree,
    recovery.removed_is_fenced,
    recovery.cut_off_peer_freezes,
    recovery.holdings_return,
    recovery.frozen_allowance_is_replaced,
    recovery.failover_is_quick,
    recovery.reruns_are_prompt,
    membership.healthy_peers_stay,
    membership.cpus_were_saturated,
    membership.strangers_stay_out,
    membership.peers_stay_up,
    lanes.caps_hold,
    lanes.paused_lane_waits,
    lanes.tree_applies_whole,
    placement.needs_are_met,
    placement.order_is_kept,
    placement.starts_in_time,
    placement.copies_are_spread,
    replies.no_internal_error,
    replies.errors_are_explained,
    replies.tokens_keep_to_their_lanes,
    monitoring.status_counts_real_slots,
    monitoring.metrics_account_for_tasks,
    monitoring.metrics_agree_with_ledger,
    monitoring.charges_add_up,
    monitoring.listing_has_every_task,
    monitoring.only_faulty_peers_are_blamed,
    expectations_held,
    run_was_whole,
]


def judge(history: History) -> list[Violation]:
    return [Violation(check.__name__, detail) for check in CHECKS for detail in check(history)]
