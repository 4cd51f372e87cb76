"""Networks that lose packets between peers, while clients still reach every peer."""

import itertools

from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until


@scenario()
def split(stage: Stage) -> None:
    """Two peers are cut off from three, which go on."""
    stage.begin()
    minority = stage.pick(2)
    # These would end after the minority should have frozen them.
    stage.send([stage.tasks.command("web/search", 13_000) for _ in range(10)])
    stage.wait(0.5)
    stage.pool.split(*minority)
    since = now()
    stage.hold_minority(minority, 8)
    stage.pool.await_health(stage.pool.others(*minority))
    stage.recorder.mark("cut-off", since=since, hosts=[peer.host for peer in minority])
    stage.pool.heal()
    stage.wait(2)


@scenario(peers=7)
def split_three_four(stage: Stage) -> None:
    """Three of seven are cut off, which is enough to hold all copies of some shards."""
    stage.begin()
    stage.pool.split(*stage.pick(3))
    stage.wait(17)
    stage.pool.heal()
    stage.wait(2)


@scenario()
def one_way(stage: Stage) -> None:
    """A peer can hear and not speak; then one can speak and not hear; then one link fails."""
    stage.begin()
    mute, deaf, third = stage.pick(3)
    for victim, links in (
        (mute, [(mute, other) for other in stage.pool.others(mute)]),
        (deaf, [(other, deaf) for other in stage.pool.others(deaf)]),
    ):
        stage.pool.cut(links)
        stage.pool.await_health(stage.pool.others(victim))
        stage.pool.heal()
    stage.pool.cut([(third, mute)])
    stage.wait(3)
    earlier = set(stage.load.stored())
    done = wait_until(lambda: not earlier & stage.load.unfinished(), HEAL_S)
    stage.require("recovery", done, "work is finished while one link is down")


@scenario()
def no_majority(stage: Stage) -> None:
    """Sides of two, two and one. Then two sides that both reach the fifth peer."""
    stage.begin()
    peers = stage.pick(5)
    sides = [peers[:2], peers[2:4], peers[4:]]
    pairs = list(itertools.permutations(peers, 2))
    stage.pool.cut((a, b) for a, b in pairs if not any(a in s and b in s for s in sides))
    stage.hold_minority(peers, 7)
    stage.pool.cut([*itertools.product(sides[0], sides[1]), *itertools.product(sides[1], sides[0])])
    stage.wait(6)


@scenario()
def storm(stage: Stage) -> None:
    """Random kills, pauses and cuts that overlap. No disk is harmed."""
    stage.begin()
    pairs = list(itertools.permutations(stage.pool.peers, 2))
    for _ in range(14):
        (peer,) = stage.pick(1)
        fault = stage.rng.choice(["kill", "pause", "split", "links", "mend"])
        if fault == "kill":
            stage.pool.kill(peer)
            peer.start()
        elif fault == "pause":
            peer.pause()
            stage.wait(stage.rng.uniform(0.1, 3))
            peer.resume()
        elif fault == "split":
            stage.pool.split(*stage.pick(stage.rng.choice([1, 2])))
        else:
            stage.pool.cut(stage.rng.sample(pairs, 4 if fault == "links" else 0))
        stage.wait(stage.rng.uniform(0.2, 2.5))
