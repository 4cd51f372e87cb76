"""Stories for `checks/recovery.py`."""

from tests.planted import allowed, breaks
from tests.sample import Sample


@breaks("removed_is_fenced")
def removed_peer_records_a_result(s: Sample) -> None:
    s.run(2, "a", 48, 60, peer="p2")


@breaks("cut_off_peer_freezes")
def cut_off_peer_runs_on(s: Sample) -> None:
    s.run(2, "a", 9, 22)
    s.mark("cut-off", 25, since=10, hosts=["peer1"])


@breaks("holdings_return")
def removed_peer_holds_on(s: Sample) -> None:
    s.audit(111, holders=[{"peer": "p2", "role": "worker", "held_ms": 500}])


@breaks("failover_is_quick")
def slow_failover(s: Sample) -> None:
    s.mark("failover", 10, lanes=["a"])
    s.run(2, "a", 13.1, 14, sent=10.5)


@allowed
def quick_failover(s: Sample) -> None:
    s.mark("failover", 10, lanes=["a"])
    s.run(2, "a", 12.9, 14, sent=10.5)


def _rerun_at(s: Sample, at: float) -> None:
    s.mark("kill", 10, host="peer2")
    s.mark("dead", 10, hosts=["peer2"])
    s.effect("start", 2, 1, "peer2", 9)
    s.run(2, "a", at, at + 1, attempt=2)


@breaks("reruns_are_prompt")
def late_rerun(s: Sample) -> None:
    _rerun_at(s, 31)


@allowed
def prompt_rerun(s: Sample) -> None:
    _rerun_at(s, 25)


def _lose_shard(s: Sample, spent_ms: int, unreachable: list[int]) -> None:
    """1,500 ms were minted before the loss."""
    s.audit(5)
    s.audit(20, minted_ms=9000, spent_ms=spent_ms, unreachable_shards=unreachable)
    s.mark("frozen", 30, since=10)


@allowed
def live_shards_spend_new_allowance(s: Sample) -> None:
    _lose_shard(s, 1600, unreachable=[3])


@breaks("frozen_allowance_is_replaced")
def live_shards_run_dry(s: Sample) -> None:
    _lose_shard(s, 1400, unreachable=[3])


@breaks("frozen_allowance_is_replaced")
def lost_shard_goes_unnamed(s: Sample) -> None:
    _lose_shard(s, 1600, unreachable=[])
