"""Loans are called on peers whose memory is really used. Nobody may be killed for another's."""

import itertools

from blackbox.record import Json
from blackbox.rig.peer import Peer
from blackbox.scenarios.loans import (
    AT_ONCE_S,
    PAIR,
    PEER_SLOTS,
    SQUEEZE,
    borrow,
    found,
    peer_with_slowed,
)
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import wait_until

PEER_MB = 1024
SLOT_MB = PEER_MB // PEER_SLOTS
# What a metered command needs besides the memory that it holds.
METER_MB = 16
LARGE = {"memory_mb": 200 + METER_MB}


def _limit_memory(stage: Stage, peer: Peer, mb: int) -> None:
    peer.options = ["--task-memory", f"{mb}M"]
    stage.recorder.mark("memory", host=peer.host, mb=mb)


def _found(stage: Stage) -> int:
    for peer in stage.pool.peers:
        _limit_memory(stage, peer, PEER_MB)
    return found(stage)


@scenario(peers=3, tree=SQUEEZE)
def memory_quarter(stage: Stage) -> None:
    """Borrowers use a quarter of their slots' memory, and nearly all the pool is taken back."""
    quarter = {"HOLD_MB": SLOT_MB // 4 - METER_MB}
    borrow(stage, [stage.tasks.metered("borrower", 8, quarter) for _ in range(_found(stage))])
    requests = [stage.tasks.metered("owner", 6, quarter) for _ in range(11)]
    stage.finish(stage.store_promptly(requests, AT_ONCE_S))


@scenario(peers=3, tree=PAIR)
def memory_growth(stage: Stage) -> None:
    """Small borrowers and owners all grow to nearly their limit. None may be killed."""
    slots = _found(stage)
    for grown_mb, options in ((SLOT_MB // 2, {}), (200, LARGE)):
        grows = {"HOLD_MB": 8, "GROWN_MB": grown_mb, "GROW_AT_S": 4}
        borrowers, owners = (
            [stage.tasks.metered(lane, 8, grows, **options) for _ in range(slots)]
            for lane in stage.lanes
        )
        stage.finish(borrow(stage, borrowers) + stage.store(owners))


@scenario(peers=3, tree=PAIR)
def memory_full(stage: Stage) -> None:
    """Borrowers hold nearly all that they may. No slot idles, and the owner hears why it waits."""
    heavy, make = {"HOLD_MB": 200}, stage.tasks.metered
    borrowers = borrow(stage, [make("borrower", 20, heavy, **LARGE) for _ in range(_found(stage))])

    def all_hold_it() -> bool:
        return {e.id for e in stage.tasks.effects() if e.memory_mb == 200} == set(borrowers)

    stage.require("checker", wait_until(all_hold_it, 10), "the borrowers hold their memory")
    ids = stage.store([make("owner", 5, heavy, **LARGE) for _ in range(27)])
    stage.wait(1)
    waiting = next(task["id"] for task in stage.read(ids) if task["state"] == "waiting")
    stage.require_held("owner", waiting, "memory", "memory")
    stage.hold_due({"": 12}, after_s=0, for_s=18)


def _grow_beside_owners(stage: Stage, borrower_s: float, owner_s: float, owners: Json) -> list[str]:
    """The borrowers grow after 6 s, by when the owners' limits have taken most of the room."""
    grows, make = {"HOLD_MB": 8, "GROWN_MB": 200, "GROW_AT_S": 6}, stage.tasks.metered
    slots = _found(stage)
    ids = borrow(stage, [make("borrower", borrower_s, grows, **LARGE) for _ in range(slots)])
    requests = [make("owner", owner_s, owners, **LARGE) for _ in range(slots * 3 // 4)]
    stage.await_reports(stage.store_promptly(requests, AT_ONCE_S), "tick")
    return ids


def _watch_pauses(stage: Stage, ids: list[str]) -> None:
    """Waits for all results. A borrower need not be suspended, but if it is, `why` explains it."""
    stage.wait(8)
    for task in [task for task in stage.read(ids) if task.get("suspended")][:1]:
        why = stage.ask("GET", f"/v1/tasks/{task['id']}/why").reply
        named = why["cause"] != "suspended" or "memory" in why["message"]
        stage.require("why", named, f"task {task['id']} is suspended for memory: {why}")
    stage.finish(list(stage.load.stored()), 180)
    longest_ms = max(task["result"]["suspended_ms"] for task in stage.read(ids))
    stage.figure(f"a borrower stood for {longest_ms / 1000:.1f} s")


@scenario(peers=3, tree=PAIR)
def memory_unused(stage: Stage) -> None:
    """The owners never use what they asked for, so no borrower may stand for over 60 s."""
    _watch_pauses(stage, _grow_beside_owners(stage, 20, 85, {}))


@scenario(peers=3, tree=PAIR)
def memory_wanted_late(stage: Stage) -> None:
    """The owners do grow, but only after the borrowers' pause has had to end."""
    _watch_pauses(stage, _grow_beside_owners(stage, 45, 80, {"GROWN_MB": 200, "GROW_AT_S": 70}))


@scenario(tree=PAIR)
def memory_stalled_peer(stage: Stage) -> None:
    """Borrowers and owners grow while their peer is stopped for 8 s."""
    ids = _grow_beside_owners(stage, 20, 16, {"GROWN_MB": 200, "GROW_AT_S": 5})
    peer_with_slowed(stage, ids).pause()
    stage.wait(8)
    stage.pool.heal()
    stage.finish(ids, 120)
    ticks = [effect for effect in stage.tasks.effects() if effect.phase == "tick"]
    for task in stage.read(ids):
        pairs = itertools.pairwise(tick for tick in ticks if tick.id == task["id"])
        gaps = (b.at - a.at - (b.starved_s - a.starved_s) for a, b in pairs)
        stood_s, said_s = sum(gap for gap in gaps if gap > 1), task["result"]["suspended_ms"] / 1000
        what = f"task {task['id']} stood for {stood_s:.1f} s, and its result has {said_s:.1f} s"
        stage.require("memory", stood_s < said_s + 1, what)


@scenario(peers=3, tree=PAIR)
def memory_placement(stage: Stage) -> None:
    """Large tasks go to the one peer that has the memory, in turn. One too large just waits."""
    large, *small = stage.pick(3)
    _limit_memory(stage, large, PEER_MB)
    for peer in small:
        _limit_memory(stage, peer, PEER_MB // 2)
    found(stage)
    make = stage.tasks.metered
    (too_large,) = stage.store([make("owner", 1, memory_mb=2 * PEER_MB)])
    liar = make("owner", 20, {"HOLD_MB": 200}, memory_mb=100)
    ids = stage.store([make(lane, 3, {"HOLD_MB": 560}, memory_mb=600) for lane in stage.lanes * 2])
    stage.finish(ids + stage.store([stage.foretell(liar, "failed", reason="memory")]))
    peaks = [task["result"].get("peak_memory_mb", 0) for task in stage.read(ids)]
    stage.require("memory", all(560 <= mb <= 600 for mb in peaks), f"560 MiB were used: {peaks}")
    stage.require_cause(too_large, "no_eligible_peer")
    stage.ask("POST", f"/v1/tasks/{too_large}/cancel")
