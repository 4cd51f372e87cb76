"""Owners of shards that die while the pool is full."""

from collections import Counter

from blackbox.rig.peer import Peer
from blackbox.scenarios.stage import Stage, scenario

PROBED = [f"probe{number}" for number in range(24)]
PROBED_TREE = {
    "lanes": {"bulk": {"weight": 24}} | {lane: {"weight": 4, "shards": 1} for lane in PROBED}
}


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
    return stage.pool.peer_of(max(members, key=lambda member: owners[member["id"]]))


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
