"""Peers that are killed or paused."""

import os
from collections import Counter

from blackbox.load import wait_until
from blackbox.record import now
from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario

SATURATED_S = 30
PROBED = [f"probe{number}" for number in range(24)]
PROBED_TREE = {
    "lanes": {"bulk": {"weight": 24}} | {lane: {"weight": 4, "shards": 1} for lane in PROBED}
}


@scenario()
def calm(stage: Stage) -> None:
    """No fault."""
    stage.begin()
    stage.wait(5)


@scenario()
def two_of_five(stage: Stage) -> None:
    """Two peers die with their disks just after an acknowledgement. Three finish the work."""
    stage.begin()
    victims = stage.pick(2)
    stage.send([stage.tasks.command(lane, 300) for lane in stage.lanes * 15], victims[0])
    stage.pool.kill(*victims)
    stage.recorder.mark("dead", hosts=[victim.host for victim in victims])
    acknowledged = set(stage.load.stored())
    for victim in victims:
        disk.wipe(victim)
    done = wait_until(lambda: not acknowledged & stage.load.unfinished(), HEAL_S)
    stage.require("durability", done, "three survivors finish all that was acknowledged")


@scenario(peers=3)
def two_of_three(stage: Stage) -> None:
    """One of three peers is down, and then two. The rest must refuse."""
    stage.begin()
    victims = stage.pick(2)
    for count in (1, 2):
        stage.pool.kill(*victims[:count])
        stage.hold_minority(stage.pool.others(*victims[:count]), 7)
    stage.pool.heal()
    stage.wait(2)


@scenario()
def quick_restarts(stage: Stage) -> None:
    """Peers are killed and started at once, with no wait for the pool to mend."""
    stage.begin()
    for _ in range(5):
        victims = stage.pick(stage.rng.choice([1, 1, 2]))
        stage.pool.kill(*victims)
        stage.pool.start(*victims)
        stage.wait(stage.rng.uniform(1, 4))


@scenario()
def pauses(stage: Stage) -> None:
    """Short pauses, and then pauses of one and of two peers that last past their removal."""
    stage.begin()
    for seconds in (0.2, 0.5, 1, 1.5):
        (victim,) = stage.pick(1)
        victim.pause()
        stage.wait(seconds)
        victim.resume()
        stage.wait(1)
    for count in (1, 2):
        stage.pool.await_health()
        victims = stage.pick(count)
        for victim in victims:
            victim.pause()
        stage.pool.await_health(stage.pool.others(*victims))
        stage.wait(4)
        stage.pool.heal()


@scenario()
def whole_pool(stage: Stage) -> None:
    """All peers are killed at once and started again, twice."""
    stage.begin()
    for _ in range(2):
        stage.pool.kill(*stage.pool.peers)
        stage.pool.heal()
        stage.wait(2)


@scenario(tree=PROBED_TREE)
def owner_killed(stage: Stage) -> None:
    """An owner of shards is killed while the pool is full. Its lanes must serve within 3 s."""
    _fail_over(stage, silently=False)


@scenario(tree=PROBED_TREE)
def owner_vanishes(stage: Stage) -> None:
    """The same, but as when a machine loses power: no connection is closed."""
    _fail_over(stage, silently=True)


def _busiest_owner(stage: Stage) -> Peer:
    """Asked at the last moment, since a peer may have given its shards away."""
    asked = stage.pool.peers[0]
    owners = Counter(shard["replicas"][0] for shard in stage.pool.status(asked)["shards"])
    members = stage.pool.members(asked).values()
    address = max(members, key=lambda member: owners[member["id"]])["address"]
    return next(peer for peer in stage.pool.peers if peer.address == address)


def _fail_over(stage: Stage, silently: bool) -> None:
    stage.found()
    # Enough to keep the pool full for 5 s even if no more can be submitted.
    stage.load.keep_backlog("bulk", 4000, (20, 80))
    stage.probe(stage.pool.peers, PROBED, 6, every_s=0.5)
    victim = _busiest_owner(stage)
    if silently:
        victim.pause()
    else:
        victim.kill()
    stage.recorder.mark("failover", lanes=PROBED)
    stage.probe(stage.pool.others(victim), PROBED, 5, every_s=0.1)
    stage.pool.kill(victim)


@scenario()
def saturated(stage: Stage) -> None:
    """All peers share two CPUs with commands that spin in every slot. Nobody may be removed."""
    stage.begin()
    cpus = stage.rng.sample(sorted(os.sched_getaffinity(0)), 2)
    for peer in stage.pool.peers:
        peer.confine(cpus)
    spin = f"""taskset -c {cpus[0]},{cpus[1]} sh -c 'while :; do :; done' &
        while [ "$(date +%s)" -lt {now() + SATURATED_S:.0f} ]; do sleep 1; done"""
    stage.store([stage.tasks.command("batch", 0, work=spin) for _ in range(36)])
    stage.wait(SATURATED_S)
