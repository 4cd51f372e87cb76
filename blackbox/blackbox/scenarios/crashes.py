"""Peers that are killed or paused."""

from blackbox.rig import disk
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import wait_until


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


@scenario(peers=7, tree={"lanes": {"batch": {"weight": 1, "shards": 1}}})
def laggard_survives(stage: Stage) -> None:
    """A replica misses some tasks. Two that have them lose their disks, and the third stalls."""
    stage.found()
    pool = stage.pool
    stage.finish(stage.store([stage.tasks.command("batch", 0)]))
    for come_back_empty in (False, True, True):
        pool.await_rest()
        (shard,) = pool.owners("batch")
        owner, *followers = pool.replicas(shard)
        laggard, doomed, holder = stage.rng.sample(followers, 3)
        pool.split(laggard)
        stage.store([stage.tasks.command("batch", 500) for _ in range(150)], owner)
        holder.pause()
        pool.destroy(owner, doomed)
        pool.cut([])
        if come_back_empty:
            pool.start(owner, doomed)
        stage.probe([laggard], stage.lanes, 10, every_s=0.5)
        pool.heal()
