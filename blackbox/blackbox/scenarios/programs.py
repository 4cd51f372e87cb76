"""Real programs borrow a pool with a core for each slot. Then a team wakes and computes."""

import fcntl
import statistics
import time
from pathlib import Path

from blackbox.record import Json
from blackbox.rig import download_server
from blackbox.scenarios.loans import (
    AT_ONCE_S,
    PAIR,
    all_were_slowed,
    borrow,
    found_on_own_cores,
    take_back,
)
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

COMPUTES = {"SPIN": 1}
LOCK_LEFT_S = 3
SURE_WORK_S = 8
SURE_SLOWDOWN = 1.1


def _survive(stage: Stage, requests: list[Json], owner_s: float) -> None:
    """Each program fails if it comes to harm."""
    ids = borrow(stage, requests)
    take_back(stage, 9, owner_s, COMPUTES)
    all_were_slowed(stage, ids)
    results = [task["result"] for task in stage.read(ids)]
    longest_s = max(r["finished_at_ms"] - r["started_at_ms"] for r in results) / 1000
    stage.figure(f"the longest borrower took {longest_s:.1f} s")


@scenario(peers=3, tree=PAIR, alone=True)
def borrower_downloads(stage: Stage) -> None:
    """Each streams 100 MB from a server that drops a client after a stall of 10 s."""
    slots = found_on_own_cores(stage)
    with download_server.serving() as url:
        env = {"URL": url, "SIZE": download_server.SIZE}
        _survive(
            stage, [stage.tasks.program("borrower", "download", env) for _ in range(slots)], 30
        )


@scenario(peers=3, tree=PAIR, alone=True)
def borrower_is_blocked(stage: Stage) -> None:
    """Each waits in `recv` or `epoll_wait` while it is slowed and sped up, and sees no EINTR."""
    calls = ["recv", "epoll_wait"] * (found_on_own_cores(stage) // 2)
    make = stage.tasks.program
    _survive(stage, [make("borrower", "blocked", {"CALL": c, "WAIT_S": 14}) for c in calls], 7)


@scenario(peers=3, tree=PAIR, alone=True)
def borrower_has_timeout(stage: Stage) -> None:
    """Each mostly waits, for 15 s, under `timeout 30`."""
    slots, make = found_on_own_cores(stage), stage.tasks.program
    _survive(stage, [make("borrower", "poller", under="timeout 30") for _ in range(slots)], 32)


def _is_free(lock: Path) -> bool:
    with lock.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True


def _hold_lock(stage: Stage, others_s: float) -> tuple[Path, Path, str]:
    """One borrower takes a lock, and the rest compute. Gives the lock, the switch and its id."""
    slots = found_on_own_cores(stage)
    lock, switch = stage.folder / "lock", stage.folder / "switch"
    lock.touch()
    env = {"LOCK": lock, "SWITCH": switch, "LEFT_S": LOCK_LEFT_S}
    requests = [stage.tasks.metered("borrower", others_s, COMPUTES) for _ in range(slots - 1)]
    # The holder is the youngest, which is the worst case if a lane favours its oldest tasks.
    borrow(stage, requests)
    (holder,) = borrow(stage, [stage.tasks.program("borrower", "lock_holder", env)])
    stage.require("checker", wait_until(lambda: not _is_free(lock), 10), "the lock is taken")
    return lock, switch, holder


@scenario(peers=3, tree=PAIR, alone=True)
def lock_wanted_by_owner(stage: Stage) -> None:
    """The waking team's tasks all need a lock whose holder has 3 s of work left."""
    lock, switch, holder = _hold_lock(stage, 18)
    since = now()
    requests = [stage.tasks.command("owner", 0, work=f"flock {lock} true") for _ in range(9)]
    ids = stage.store_promptly(requests, AT_ONCE_S)
    switch.touch()
    stage.finish(ids)
    stage.limit("lock", "the owner had the lock after", now() - since, 10)
    all_were_slowed(stage, [holder])


@scenario(peers=3, tree=PAIR, alone=True)
def lock_wanted_outside(stage: Stage) -> None:
    """A client outside the pool needs that lock, while the waking team computes."""
    lock, switch, holder = _hold_lock(stage, 38)
    take_back(stage, 9, 33, COMPUTES)
    since = now()
    switch.touch()
    wait_until(lambda: _is_free(lock), 60)
    stage.limit("lock", "the client had the lock after", now() - since, 30)
    all_were_slowed(stage, [holder])


@scenario(peers=3, tree=PAIR, alone=True)
def sixteen_processes(stage: Stage) -> None:
    """Each borrower runs 16 processes in its slot: first slowed, and then within its share."""
    slots, make = found_on_own_cores(stage), stage.tasks.metered
    first = borrow(stage, [make("borrower", 24, {"SPIN": 16}) for _ in range(slots)])
    take_back(stage, 9, 52, COMPUTES)

    def hold_cpu_share() -> None:
        stage.wait(2)
        since = now()
        time.sleep(15)
        stage.recorder.mark("cpu-due", since=since, lane="owner", least=0.72)

    hold_cpu_share()
    stage.finish(first)
    borrow(stage, [make("borrower", 24, {"SPIN": 16}) for _ in range(3)])
    hold_cpu_share()


def _times_s(stage: Stage, lane: str, count: int) -> list[float]:
    """How long each of some tasks takes, by its own clock, for a fixed amount of computing."""
    does = COMPUTES | {"CPU_S": SURE_WORK_S}
    ids = stage.store_promptly([stage.tasks.metered(lane, 0, does) for _ in range(count)], 1)
    stage.finish(ids)
    effects = stage.tasks.effects()
    times = ([effect.at for effect in effects if effect.id == id] for id in ids)
    return [max(each) - min(each) for each in times]


@scenario(peers=3, tree=PAIR, alone=True)
def sure_share_keeps_pace(stage: Stage) -> None:
    """Each lane in turn computes in its sure share: alone, and on a pool that the other filled."""
    slots = found_on_own_cores(stage)
    for lane, sure, other in (("owner", 9, "borrower"), ("borrower", 3, "owner")):
        alone_s = statistics.median(_times_s(stage, lane, sure))
        requests = [stage.tasks.metered(other, 15, {"SPIN": 1 + 3 * (n % 2)}) for n in range(slots)]
        crowd = borrow(stage, requests)
        what = f"{SURE_WORK_S} s of {lane}'s work took {alone_s:.1f} s alone, and in a crowd"
        stage.limit("sure share", what, max(_times_s(stage, lane, sure)), SURE_SLOWDOWN * alone_s)
        stage.finish(crowd)


@scenario(peers=3, tree=PAIR, alone=True)
def slowed_time_limit(stage: Stage) -> None:
    """A limit of 9 s leaves out the time lost: 7 s of work succeed, and endless work does not."""
    found_on_own_cores(stage)
    make, limit = stage.tasks.metered, {"time_limit_ms": 9000}
    finite = [make("borrower", 0, COMPUTES | {"CPU_S": 7}, **limit) for _ in range(6)]
    endless = [make("borrower", 3600, COMPUTES, **limit) for _ in range(6)]
    ids = borrow(stage, finite + [stage.foretell(r, "failed", exit_code=124) for r in endless])
    take_back(stage, 9, 20, COMPUTES)
    all_were_slowed(stage, ids)
    used_s = [task["result"]["cpu_ms"] / 1000 for task in stage.read(ids[6:])]
    stage.limit("time limit", "endless work had a CPU for", max(used_s), 11)
    stage.figure(f"and for at least {min(used_s):.1f} s")
