"""A lane borrows the whole pool for long commands, and the lane that owns most of it comes back."""

import time

from blackbox.checks.lanes import SPREADS_S
from blackbox.checks.suspension import LONGEST_PAUSE_S
from blackbox.metrics import series
from blackbox.record import Json
from blackbox.rig.peer import Peer
from blackbox.rig.pool import StuckError
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until
from blackbox.tree import with_settings

PEER_SLOTS = 4
PAIR: Json = {"lanes": {"borrower": {"weight": 1}, "owner": {"weight": 3}}}
SQUEEZE = with_settings(PAIR, "owner", weight=999)
# "At once", on a machine that may be busy. The benchmarks hold it to milliseconds.
AT_ONCE_S = 1
PEER_MB = 1024
SLOT_MB = PEER_MB // PEER_SLOTS
# What a metered command needs besides the memory that it holds.
METER_MB = 16


def _found(stage: Stage) -> int:
    """Gives the pool's slots."""
    for peer in stage.pool.peers:
        peer.slots = PEER_SLOTS
    stage.found()
    stage.pool.await_rest()
    return PEER_SLOTS * len(stage.pool.peers)


def _borrow(stage: Stage, requests: list[Json]) -> list[str]:
    ids = stage.store(requests)
    stage.await_reports(ids, "tick")
    stage.wait(1)
    return ids


def _borrow_all(stage: Stage, work_s: float, **options: Json) -> list[str]:
    """One command in each peer's worth has a child that computes."""
    spins = [int(number % PEER_SLOTS == 0) for number in range(_found(stage))]
    make = stage.tasks.metered
    return _borrow(stage, [make("borrower", work_s, {"SPIN": spin}, **options) for spin in spins])


def _take_back(stage: Stage, slots: int, work_s: float) -> list[str]:
    requests = [stage.tasks.metered("owner", work_s) for _ in range(slots)]
    ids = stage.store_promptly(requests, AT_ONCE_S)
    stage.await_reports(ids, "tick")
    return ids


def _suspended(stage: Stage, ids: list[str]) -> list[Json]:
    """Those that are shown as suspended, once there are any."""
    found: list[Json] = []

    def shown() -> bool:
        found[:] = [task for task in stage.read(ids) if task.get("suspended")]
        return bool(found)

    if not wait_until(shown, 5):
        raise StuckError("no borrower is shown as suspended")
    states = {task["state"] for task in found}
    stage.require("suspension", states == {"running"}, f"a suspended task is running: {states}")
    return found


def _peer_with_suspended(stage: Stage, ids: list[str]) -> Peer:
    id = stage.rng.choice(_suspended(stage, ids))["id"]
    host = [effect.host for effect in stage.tasks.effects() if effect.id == id][-1]
    return next(peer for peer in stage.pool.peers if peer.host == host)


@scenario(peers=3, tree=PAIR)
def share_back(stage: Stage) -> None:
    """The owner gets its 9 of 12 slots at once. The borrowers' time limits stand still."""
    borrowers = _borrow_all(stage, 15, time_limit_ms=19_000)
    _take_back(stage, 9, 15)
    stage.wait(1)
    id = _suspended(stage, borrowers)[0]["id"]
    stage.require_cause(id, "suspended")
    said = stage.pool.allot("status").stdout
    stage.require("suspension", "suspended" in said.lower(), f"allot status shows it: {said}")
    scrapes = [stage.pool.client.get(url, "/metrics") for url in stage.pool.urls]
    counts = [
        sum(n for scrape in scrapes for _, n in series(scrape, "allot_lane_suspended_slots")),
        stage.ask("GET", "/v1/status").reply["slots_suspended"],
    ]
    stage.require("suspension", counts == [9, 9], f"metrics and status count 9 slots: {counts}")
    stage.hold_due({"owner": 9, "borrower": 3}, after_s=0, for_s=6)


@scenario(peers=3, tree=PAIR)
def backlog_back(stage: Stage) -> None:
    """The owner comes back with a backlog of short and of wide tasks, and keeps its share."""
    _borrow_all(stage, 30)
    stage.finish(stage.store_promptly([stage.tasks.metered("owner", 1, slots=4)], AT_ONCE_S))
    stage.load.keep_backlog("owner", 80, (200, 800))
    # The borrower first repays what it had while the owner woke, which a short window would show.
    stage.hold_due({"owner": 9, "borrower": 3}, for_s=60)


@scenario(peers=3, tree=SQUEEZE)
def long_squeeze(stage: Stage) -> None:
    """At 999 to 1 the owner wants every slot for 80 s. No borrower may stand for over 60 s."""
    _borrow_all(stage, 10)
    _take_back(stage, 11, 80)
    stage.load.keep_backlog("owner", 20, (500, 1500))
    time.sleep(LONGEST_PAUSE_S + 15)


@scenario(peers=3, tree=with_settings(PAIR, "borrower", time_limit="6s"))
def lane_time_limit(stage: Stage) -> None:
    """A lane's limit ends its tasks after 6 s of running, however long they were suspended."""
    _found(stage)
    make, client = stage.tasks.metered, stage.pool.client
    greedy = client.submit(stage.pool.urls[0], [make("borrower", 1, time_limit_ms=7000)])
    named = greedy.status == 400 and "6s" in greedy.reply["error"]["message"].replace(" ", "")
    stage.require("time limit", named, f"a longer limit is refused by name: {greedy.reply}")
    requests = [make("borrower", 3600) for _ in range(10)]
    requests += [make("borrower", 3600, time_limit_ms=4000) for _ in range(2)]
    _borrow(stage, [stage.foretell(r, "failed", exit_code=124, reason="limit") for r in requests])
    _take_back(stage, 9, 9)


@scenario(peers=4, tree=PAIR)
def suspended_endings(stage: Stage) -> None:
    """Suspended tasks are cancelled, their peer is drained, and their lane is paused and capped."""
    borrowers = _borrow_all(stage, 12)
    stage.recorder.mark("orderly")
    _take_back(stage, 12, 14)
    id = _suspended(stage, borrowers)[0]["id"]
    call = stage.ask("POST", f"/v1/tasks/{id}/cancel")
    answered = call.reply["state"] == "cancelled" and call.answered - call.sent < AT_ONCE_S
    stage.require("cancel", answered, f"a suspended task is cancelled at once: {call.reply}")
    leaver = _peer_with_suspended(stage, borrowers)
    stage.pool.drain(leaver)
    stage.apply(with_settings(PAIR, "borrower", paused=True))
    since = now() + SPREADS_S
    stage.wait(SPREADS_S)
    stage.store([stage.tasks.metered("borrower", 2) for _ in range(6)])
    stage.finish(borrowers)
    stage.recorder.mark("paused", lane="borrower", since=since)
    stage.pool.await_exit(leaver)
    stage.apply(PAIR)


@scenario(peers=3, tree=with_settings(PAIR, "borrower", cap=8))
def suspended_caps(stage: Stage) -> None:
    """A capped lane with a backlog is suspended, resumed, and then capped lower meanwhile."""
    _found(stage)
    _borrow(stage, [stage.tasks.metered("borrower", 14) for _ in range(8)])
    stage.load.keep_backlog("borrower", 10, (300, 600))
    stage.finish(_take_back(stage, 9, 4))
    stage.wait(2)
    _take_back(stage, 9, 5)
    stage.apply(with_settings(PAIR, "borrower", cap=4))
    stage.wait(12)


@scenario(tree=PAIR)
def suspended_crashes(stage: Stage) -> None:
    """A peer with suspended tasks is killed, one is stopped until removed, and then all die."""
    borrowers = _borrow_all(stage, 20)
    stage.load.keep_backlog("owner", 60, (500, 1500), commands=True)
    stage.wait(2)
    victim = _peer_with_suspended(stage, borrowers)
    stage.pool.kill(victim)
    stage.pool.heal()
    victim = _peer_with_suspended(stage, borrowers)
    victim.pause()
    stage.pool.await_health(stage.pool.others(victim))
    stage.pool.heal()
    _suspended(stage, borrowers)
    stage.pool.kill(*stage.pool.peers)


@scenario(tree=PAIR)
def suspended_split(stage: Stage) -> None:
    """Peers are cut off briefly, then until removed. What they suspended must not wake late."""
    borrowers = _borrow_all(stage, 30)
    _take_back(stage, 15, 22)
    stage.pool.split(_peer_with_suspended(stage, borrowers))
    stage.wait(4)
    stage.pool.heal()
    first = _peer_with_suspended(stage, borrowers)
    minority = [first, stage.rng.choice(stage.pool.others(first))]
    stage.pool.split(*minority)
    since = now()
    stage.pool.await_health(stage.pool.others(*minority))
    stage.wait(10)
    stage.recorder.mark("cut-off", since=since, hosts=[peer.host for peer in minority])


@scenario(peers=3, tree=PAIR)
def no_suspend(stage: Stage) -> None:
    """Tasks that refuse suspension get their lane's sure share of an idle pool, and keep it."""
    _found(stage)
    make = stage.tasks.metered
    stage.store([make("borrower", 8, suspend=False) for _ in range(12)])
    stage.hold_due({"borrower": 3}, after_s=1, for_s=4)
    _borrow(stage, [make("borrower", 10) for _ in range(9)])
    requests = [make("owner", 6, suspend=False) for _ in range(9)]
    stage.finish(stage.store_promptly(requests, AT_ONCE_S))


def _limit_memory(stage: Stage, peer: Peer, mb: int) -> None:
    peer.options = ["--task-memory", f"{mb}M"]
    stage.recorder.mark("memory", host=peer.host, mb=mb)


@scenario(peers=3, tree=SQUEEZE)
def memory_quarter(stage: Stage) -> None:
    """Borrowers use a quarter of their slots' memory, and nearly all the pool is taken back."""
    for peer in stage.pool.peers:
        _limit_memory(stage, peer, PEER_MB)
    quarter = {"HOLD_MB": SLOT_MB // 4 - METER_MB}
    _borrow(stage, [stage.tasks.metered("borrower", 8, quarter) for _ in range(_found(stage))])
    requests = [stage.tasks.metered("owner", 6, quarter) for _ in range(11)]
    stage.finish(stage.store_promptly(requests, AT_ONCE_S))


@scenario(peers=3, tree=PAIR)
def memory_growth(stage: Stage) -> None:
    """Small borrowers and owners all grow to nearly their limit. None may be killed."""
    for peer in stage.pool.peers:
        _limit_memory(stage, peer, PEER_MB)
    slots = _found(stage)
    for grown_mb, options in ((SLOT_MB // 2, {}), (200, {"memory_mb": 200 + METER_MB})):
        grows = {"HOLD_MB": 8, "GROWN_MB": grown_mb, "GROW_AT_S": 4}
        borrowers, owners = (
            [stage.tasks.metered(lane, 8, grows, **options) for _ in range(slots)]
            for lane in stage.lanes
        )
        stage.finish(_borrow(stage, borrowers) + stage.store(owners))


@scenario(peers=3, tree=PAIR)
def memory_placement(stage: Stage) -> None:
    """Large tasks go to the one peer that has the memory, in turn. One too large just waits."""
    large, *small = stage.pick(3)
    _limit_memory(stage, large, PEER_MB)
    for peer in small:
        _limit_memory(stage, peer, PEER_MB // 2)
    _found(stage)
    make = stage.tasks.metered
    (too_large,) = stage.store([make("owner", 1, memory_mb=2 * PEER_MB)])
    liar = make("owner", 20, {"HOLD_MB": 200}, memory_mb=100)
    ids = stage.store([make(lane, 3, {"HOLD_MB": 560}, memory_mb=600) for lane in stage.lanes * 2])
    stage.finish(ids + stage.store([stage.foretell(liar, "failed", reason="memory")]))
    peaks = [task["result"].get("peak_memory_mb", 0) for task in stage.read(ids)]
    stage.require("memory", all(560 <= mb <= 600 for mb in peaks), f"560 MiB were used: {peaks}")
    stage.require_cause(too_large, "no_eligible_peer")
    stage.ask("POST", f"/v1/tasks/{too_large}/cancel")
