"""Stories for `checks/attempts.py`."""

from tests.planted import allowed, breaks
from tests.sample import Sample


@breaks("attempt_starts_once")
def one_attempt_on_two_peers(s: Sample) -> None:
    s.effect("start", 1, 1, "peer2", 2.5)


@breaks("second_start_needs_loss")
def rerun_for_no_reason(s: Sample) -> None:
    s.run(2, "a", 10, 11, attempt=2)


@breaks("second_start_needs_loss")
def rerun_as_another_peer_dies(s: Sample) -> None:
    s.effect("start", 2, 1, "peer1", 48)
    s.run(2, "a", 51, 52, attempt=2)


@allowed
def rerun_after_removal(s: Sample) -> None:
    s.effect("start", 2, 1, "peer2", 48)
    s.run(2, "a", 51, 52, attempt=2)


def _rerun_after_sigterm(s: Sample, preemptible: bool, evictions: int = 1) -> None:
    s.effect("start", 2, 1, "peer1", 8)
    s.effect("term", 2, 1, "peer1", 9)
    task = s.run(2, "a", 10, 11, attempt=2, preemptible=preemptible)
    task["result"]["evictions"] = evictions


@allowed
def rerun_after_eviction(s: Sample) -> None:
    _rerun_after_sigterm(s, preemptible=True)


@breaks("second_start_needs_loss")
def evicted_without_opting_in(s: Sample) -> None:
    _rerun_after_sigterm(s, preemptible=False)


@breaks("second_start_needs_loss")
def rerun_after_a_sigterm_that_was_no_eviction(s: Sample) -> None:
    _rerun_after_sigterm(s, preemptible=True, evictions=0)


@breaks("second_start_needs_loss")
def evicted_without_sigterm(s: Sample) -> None:
    s.effect("start", 2, 1, "peer1", 8)
    s.run(2, "a", 10, 11, attempt=2, preemptible=True)


def _second_attempt(s: Sample, full: str, filled_at: float = 5) -> None:
    """An at-most-once command is given to p2, and then runs on p1."""
    s.mark("fill", filled_at, host=full)
    s.run(2, "a", 10, 11, attempt=2, at_most_once=True)["peers"] = ["p2", "p1"]


@allowed
def full_disk_hands_back(s: Sample) -> None:
    _second_attempt(s, full="peer2")


@breaks("at_most_once")
def full_disk_hands_back_what_started(s: Sample) -> None:
    s.effect("start", 2, 1, "peer2", 9)
    _second_attempt(s, full="peer2")


@breaks("second_start_needs_loss")
def sound_disk_hands_back(s: Sample) -> None:
    _second_attempt(s, full="peer1")


@breaks("second_start_needs_loss")
def handed_back_before_the_disk_filled(s: Sample) -> None:
    _second_attempt(s, full="peer2", filled_at=20)


@breaks("second_start_needs_loss")
def full_disk_excuses_no_extra_retry(s: Sample) -> None:
    s.mark("fill", 5, host="peer2")
    s.effect("start", 2, 1, "peer2", 8)
    s.effect("start", 2, 2, "peer2", 9)
    s.run(2, "a", 10, 11, attempt=3, exit_code=3, retries=1)["peers"] = ["p2", "p2", "p1"]


@breaks("at_most_once")
def at_most_once_rerun(s: Sample) -> None:
    s.effect("start", 2, 1, "peer2", 48)
    s.run(2, "a", 51, 52, attempt=2, at_most_once=True)


@breaks("at_most_once")
def ordinary_task_lost(s: Sample) -> None:
    s.run(2, "a", 48, 52)["state"] = "lost"


@breaks("retries_are_used")
def retry_skipped(s: Sample) -> None:
    s.run(2, "a", 5, 6, exit_code=3, retries=1)


@breaks("nothing_reruns")
def rerun_after_a_drain(s: Sample) -> None:
    s.mark("orderly", 1)
    s.effect("start", 2, 1, "peer2", 48)
    s.run(2, "a", 51, 52, attempt=2)


@breaks("second_start_needs_loss")
def handed_back_after_the_disk_was_freed(s: Sample) -> None:
    s.mark("fill", 5, host="peer2")
    s.mark("free", 6, host="peer2")
    s.run(2, "a", 10, 11, sent=9, attempt=2)["peers"] = ["p2", "p1"]


@breaks("nothing_reruns")
def drain_costs_an_attempt(s: Sample) -> None:
    s.mark("orderly", 5)
    s.run(2, "a", 51, 52, attempt=2)


@breaks("attempt_starts_once")
def synthetic_attempt_on_two_peers(s: Sample) -> None:
    s.sleep(2, 10, 11, logged=[(1, "p2"), (1, "p1")])


@breaks("synthetic_restart_needs_loss")
def synthetic_rerun_as_another_peer_dies(s: Sample) -> None:
    s.sleep(2, 51, 52, logged=[(1, "p1"), (2, "p1")], attempt=2)


@allowed
def synthetic_rerun_after_removal(s: Sample) -> None:
    s.sleep(2, 51, 52, logged=[(1, "p2"), (2, "p1")], attempt=2)


def _lack_file(s: Sample, retries: int) -> None:
    s.effect("start", 2, 1, "peer2", 4)
    s.effect("fail", 2, 1, "peer2", 4.1)
    s.run(2, "a", 5, 6, attempt=2, retries=retries)


@allowed
def retry_after_a_missing_file(s: Sample) -> None:
    _lack_file(s, retries=1)


@breaks("second_start_needs_loss")
def retry_that_nobody_asked_for(s: Sample) -> None:
    _lack_file(s, retries=0)


@breaks("retries_are_used")
def no_retry_after_a_missing_file(s: Sample) -> None:
    s.run(2, "a", 5, 6, retries=1)["result"]["exit_code"] = 1
    s.effect("fail", 2, 1, "peer1", 6)
