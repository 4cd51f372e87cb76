"""What the stories of a called loan share: a full pool, and a lane with thrice the weight."""

import time

from blackbox.record import Json
from blackbox.rig import cpu
from blackbox.rig.peer import Peer
from blackbox.rig.pool import StuckError
from blackbox.scenarios.stage import Stage
from blackbox.timing import wait_until
from blackbox.tree import with_settings

PEER_SLOTS = 4
PAIR: Json = {"lanes": {"borrower": {"weight": 1}, "owner": {"weight": 3}}}
SQUEEZE = with_settings(PAIR, "owner", weight=999)
# "At once", on a machine that may be busy. The benchmarks hold it to milliseconds.
AT_ONCE_S = 1


def found(stage: Stage) -> int:
    """Gives the pool's slots."""
    for peer in stage.pool.peers:
        peer.slots = PEER_SLOTS
    stage.found()
    stage.pool.await_rest()
    return PEER_SLOTS * len(stage.pool.peers)


def found_on_own_cores(stage: Stage) -> int:
    """Each peer has a core for each slot, as on a real machine. Only then does slowing bite."""
    cores = cpu.choose(PEER_SLOTS * len(stage.pool.peers))
    before_s = cpu.idle_seconds(cores)
    time.sleep(1)
    stage.figure(f"its cores were {cpu.idle_seconds(cores) - before_s:.0%} idle")
    for number, peer in enumerate(stage.pool.peers):
        peer.cpus = cores[number * PEER_SLOTS :][:PEER_SLOTS]
    return found(stage)


def borrow(stage: Stage, requests: list[Json]) -> list[str]:
    ids = stage.store(requests)
    stage.await_reports(ids, "start")
    stage.wait(1.5)
    return ids


def borrow_all(stage: Stage, work_s: float, **options: Json) -> list[str]:
    """One command in each peer's worth has a child that computes."""
    spins = [int(number % PEER_SLOTS == 0) for number in range(found(stage))]
    make = stage.tasks.metered
    return borrow(stage, [make("borrower", work_s, {"SPIN": spin}, **options) for spin in spins])


def take_back(stage: Stage, slots: int, work_s: float, does: Json = None) -> list[str]:
    requests = [stage.tasks.metered("owner", work_s, does) for _ in range(slots)]
    ids = stage.store_promptly(requests, AT_ONCE_S)
    stage.await_reports(ids, "tick")
    return ids


def slowed(stage: Stage, ids: list[str]) -> list[Json]:
    """Those that are shown as slowed, once there are any."""
    seen: list[Json] = []

    def shown() -> bool:
        seen[:] = [task for task in stage.read(ids) if task.get("speed", 1) < 1]
        return bool(seen)

    if not wait_until(shown, 5):
        raise StuckError("no borrower is shown as slowed")
    states = {task["state"] for task in seen}
    stage.require("slowing", states == {"running"}, f"a slowed task is running: {states}")
    return seen


def peer_with_slowed(stage: Stage, ids: list[str]) -> Peer:
    return stage.host_of(stage.rng.choice(slowed(stage, ids))["id"])


def all_were_slowed(stage: Stage, ids: list[str]) -> None:
    """Waits for their results. A story in which the borrowers kept their speed shows nothing."""
    stage.finish(ids, 120)
    results = [task["result"] for task in stage.read(ids)]
    least_ms = min(result.get("slowed_ms", 0) for result in results)
    stage.require("slowing", least_ms > 1000, f"each borrower was slowed: {results}")
