"""A stable peer is away, its shards wait for its disk, and more goes wrong meanwhile."""

from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.restarts import operate
from blackbox.scenarios.stage import TREE, Stage, scenario
from blackbox.timing import wait_until
from blackbox.tree import with_settings

HELD_TREE = {"lanes": TREE["lanes"] | {"held": {"weight": 1, "paused": True}}}


def _store_history(stage: Stage) -> None:
    """Nothing touches these rows until the end, so no patch of new writes carries them."""
    stage.store([stage.tasks.synthetic("held", 1) for _ in range(500)])


def _begin(stage: Stage) -> None:
    stage.found()
    _store_history(stage)
    stage.load.mix([lane for lane in stage.lanes if lane != "held"])
    stage.wait(2)
    stage.pool.await_rest()


def _send_away(stage: Stage, peer: Peer) -> list[Peer]:
    """Gives the others."""
    others = stage.pool.others(peer)
    stage.pool.kill(peer)
    stage.pool.await_health(others)
    _store_history(stage)
    risks = str(stage.pool.status(others[0]).get("risks"))
    named = f"{peer.host} ({peer.address}) is away" in risks
    stage.require("absence", named, f"its disk is awaited: {risks}")
    return others


def _end(stage: Stage) -> None:
    stage.pool.heal()
    asked = stage.pool.peers[0]
    over = wait_until(lambda: "is away" not in str(stage.pool.status(asked).get("risks")), HEAL_S)
    stage.require("absence", over, f"no disk is awaited: {stage.pool.status(asked).get('risks')}")
    stage.apply(with_settings(HELD_TREE, "held", paused=False))


def _seats_of_a_held_shard(stage: Stage) -> list[Peer]:
    seats = stage.pool.replicas(min(stage.pool.owners("held")))
    return stage.rng.sample(seats, len(seats))


@scenario(peers=7, tree=HELD_TREE)
def away_and_two_destroyed(stage: Stage) -> None:
    """One of a shard's four is away. Two more are destroyed, and it returns with an old disk."""
    _begin(stage)
    away, *doomed, _ = _seats_of_a_held_shard(stage)
    stage.pool.kill(away)
    disk.back_up(away)
    stage.pool.heal()
    _store_history(stage)
    _send_away(stage, away)
    disk.roll_back(away)
    stage.pool.destroy(*doomed)
    stage.pool.await_health(stage.pool.others(away, *doomed))
    _end(stage)


@scenario(tree=HELD_TREE)
def back_with_an_old_disk(stage: Stage) -> None:
    """An awaited peer returns with an old disk, and then two others are destroyed."""
    _begin(stage)
    away, *doomed, _ = _seats_of_a_held_shard(stage)
    stage.pool.kill(away)
    disk.back_up(away)
    stage.pool.heal()
    _store_history(stage)
    stage.wait(3)
    _send_away(stage, away)
    disk.roll_back(away)
    away.start()
    stage.pool.await_ready(away)
    stage.pool.destroy(*doomed)
    stage.pool.await_health(stage.pool.others(*doomed))
    _end(stage)


@scenario(tree=HELD_TREE)
def power_cut_while_away(stage: Stage) -> None:
    """The others lose power while a destroyed disk is awaited. They come back without it."""
    for peer in stage.pool.peers:
        disk.make_volatile(peer)
    _begin(stage)
    (away,) = stage.pick(1)
    others = _send_away(stage, away)
    disk.wipe(away)
    for _ in range(2):
        _store_history(stage)
        stage.pool.kill(*others)
        for peer in others:
            disk.lose_unsynced(peer)
        stage.pool.start(*others)
        stage.pool.await_health(others)
    _end(stage)


@scenario(peers=6, tree=HELD_TREE)
def stops_while_away(stage: Stage) -> None:
    """While a disk is awaited, peers get SIGTERM, are drained, and stop all together."""
    _begin(stage)
    away, stopped, drained, _ = _seats_of_a_held_shard(stage)
    others = _send_away(stage, away)
    saved = stage.pool.allot("backup", str(stage.folder / "pool.backup"))
    stage.require("backup", saved.returncode == 0, f"a backup is saved: {saved}")
    stopped.terminate()
    stage.pool.await_exit(stopped)
    stopped.start()
    stage.pool.await_health(others)
    stage.pool.drain(drained)
    stage.pool.await_exit(drained)
    disk.wipe(drained)
    others.remove(drained)
    done = operate(stage, others, "stop", "--all", probes=False)
    stage.require("restarts", done.returncode == 0, f"the pool stops: {done.stderr}")
    for peer in others:
        stage.pool.await_exit(peer)
    stage.pool.start(*others)
    stage.pool.await_health(others)
    _end(stage)


@scenario(tree=HELD_TREE)
def full_disk_while_away(stage: Stage) -> None:
    """One disk fills up while another is awaited. The other three go on."""
    away, full = stage.pick(2)
    disk.make_small(full.data.parent)
    _begin(stage)
    _send_away(stage, away)
    full.may_exit = True
    stage.recorder.mark("fill", host=full.host)
    for _ in range(20):
        disk.fill(full.data.parent)
        stage.wait(0.25)
    stage.finish(stage.store([stage.tasks.synthetic("batch", 1) for _ in range(200)]))
    disk.free(full.data.parent)
    stage.recorder.mark("free", host=full.host)
    _end(stage)


@scenario(tree=HELD_TREE, by_default=False)
def finish_while_away(stage: Stage) -> None:
    """With --previous: an upgrade is finished while one peer is away. Then another leaves."""
    _begin(stage)
    for peer in stage.pick(5):
        peer.terminate()
        stage.pool.await_exit(peer)
        peer.start()
        stage.pool.await_ready(peer)
    first, second, *doomed, _ = stage.pick(5)
    stage.pool.kill(first)
    finished = wait_until(lambda: not stage.pool.allot("upgrade", "finish").returncode, HEAL_S)
    stage.require("upgrade", finished, "the upgrade is finished")
    stage.pool.heal()
    _send_away(stage, second)
    stage.pool.heal()
    stage.pool.destroy(*doomed)
    _end(stage)
