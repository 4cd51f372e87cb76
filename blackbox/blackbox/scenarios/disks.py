"""Disks that are lost, old, full or damaged."""

import re
from collections.abc import Callable
from pathlib import Path

from blackbox.load import wait_until
from blackbox.record import now
from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.scenarios.stage import TREE, Stage, scenario


def _back_up(stage: Stage, peer: Peer) -> None:
    stage.pool.kill(peer)
    disk.back_up(peer)
    stage.pool.heal()
    stage.wait(3)


def _lean_on(stage: Stage, healed: Peer) -> None:
    """Destroys two other peers, so that what the healed one holds is needed."""
    victims = stage.rng.sample(stage.pool.others(healed), 2)
    stage.pool.kill(*victims)
    for victim in victims:
        disk.wipe(victim)
    stage.pool.await_health(stage.pool.others(*victims))


@scenario()
def wiped_in_turn(stage: Stage) -> None:
    """Every disk is wiped in turn, each as soon as the pool says that it is healthy."""
    stage.begin()
    for victim in stage.pick(5):
        stage.pool.kill(victim)
        disk.wipe(victim)
        stage.pool.heal()


@scenario()
def rolled_back(stage: Stage) -> None:
    """A peer comes back from an old backup, and then two others are destroyed."""
    stage.begin()
    (victim,) = stage.pick(1)
    _back_up(stage, victim)
    stage.pool.kill(victim)
    disk.roll_back(victim)
    stage.pool.heal()
    _lean_on(stage, victim)


@scenario()
def whole_pool_bad_disks(stage: Stage) -> None:
    """All peers are killed. One disk comes back old, and another empty."""
    stage.begin()
    old, empty = stage.pick(2)
    _back_up(stage, old)
    stage.pool.kill(*stage.pool.peers)
    disk.roll_back(old)
    disk.wipe(empty)
    stage.pool.heal()
    stage.wait(2)


@scenario()
def full_disk(stage: Stage) -> None:
    """One disk fills up. The peer must say so, and the others go on."""
    (victim,) = stage.pick(1)
    disk.make_small(victim.data.parent)
    stage.begin()
    victim.may_exit = True
    stage.recorder.mark("fill", host=victim.host)
    for _ in range(20):
        disk.fill(victim.data.parent)
        stage.send([stage.tasks.command("batch", 10, at_most_once=True) for _ in range(10)])
        stage.wait(0.25)
    named = re.search("no space|full", victim.said(), re.IGNORECASE)
    stage.require("damage", bool(named), f"{victim.host} logs that its disk is full")
    before = set(stage.load.stored())
    goes_on = wait_until(lambda: set(stage.load.stored()) - before - stage.load.unfinished(), 20)
    stage.require("recovery", goes_on, "new tasks are finished while one disk is full")
    disk.free(victim.data.parent)
    stage.recorder.mark("free", host=victim.host)


@scenario()
def failing_peer(stage: Stage) -> None:
    """A peer of a full pool can launch no command. It is set aside, and returns when mended."""
    (victim,) = stage.pick(1)
    scratch = victim.data / "tasks"
    disk.make_small(scratch)
    stage.begin()
    stage.load.keep_backlog("batch", 60, (200, 600), commands=True)
    stage.wait(2)
    stage.recorder.mark("fill", host=victim.host)
    for _ in range(30):
        disk.fill(scratch)
        stage.wait(0.25)
    stage.require_log("set aside", [victim], "set aside")
    disk.free(scratch)
    stage.recorder.mark("free", host=victim.host)
    since = now()
    returned = wait_until(lambda: stage.has_worked(victim, since), HEAL_S)
    stage.require("set aside", returned, f"{victim.host} runs commands again by itself")


@scenario(peers=3)
def nobody_can_launch(stage: Stage) -> None:
    """No peer can launch a command. It fails after three peers, and later ones run once mended."""
    for peer in stage.pool.peers:
        disk.make_small(peer.data / "tasks")
    stage.found()
    for peer in stage.pool.peers:
        stage.recorder.mark("fill", host=peer.host)
        disk.fill(peer.data / "tasks")
    request = stage.tasks.command("batch", 10)
    stage.finish(stage.store([stage.foretell(request, "failed", reason="(?i)space|full")]))
    for peer in stage.pool.peers:
        disk.free(peer.data / "tasks")
        stage.recorder.mark("free", host=peer.host)
    stage.store([stage.tasks.command("batch", 10) for _ in range(20)])


@scenario(peers=3)
def power_cut(stage: Stage) -> None:
    """The pool loses all that it has not synced, twice, just after an acknowledgement."""
    for peer in stage.pool.peers:
        disk.make_volatile(peer)
    stage.begin()
    for _ in range(2):
        stage.store([stage.tasks.command(lane, 300) for lane in stage.lanes * 15])
        stage.pool.kill(*stage.pool.peers)
        for peer in stage.pool.peers:
            disk.lose_unsynced(peer)
        stage.pool.heal()
        stage.wait(3)


def _damage(stage: Stage, pattern: str, harms: list[Callable[[Path], None]]) -> None:
    stage.begin()
    victims = stage.pick(len(harms))
    for victim, harm in zip(victims, harms, strict=True):
        stage.pool.kill(victim)
        if not any((victim.data / "store").glob(pattern)):
            # A restart turns the log into a table.
            stage.pool.heal()
            stage.pool.kill(victim)
        file = disk.largest(victim, pattern)
        stage.recorder.mark("damage", host=victim.host, file=file.name, harm=harm.__name__)
        harm(file)
        log_size = victim.log.stat().st_size
        stage.pool.heal()
        stage.wait(1)
        named = re.search("damage|corrupt", victim.said(log_size), re.IGNORECASE)
        stage.require("damage", bool(named), f"{victim.host} names {harm.__name__} of {file.name}")
    stage.pool.await_health()
    _lean_on(stage, victims[-1])


@scenario()
def damaged_log(stage: Stage) -> None:
    """Logs are cut off or zeroed. Each peer must name the damage and heal."""
    _damage(stage, "*.log", [disk.cut_in_half, disk.zero_middle, disk.zero_all])


@scenario()
def damaged_table(stage: Stage) -> None:
    """Table files are cut off or zeroed. Each peer must name the damage and heal."""
    _damage(stage, "*.sst", [disk.cut_in_half, disk.zero_middle])


@scenario(tree={"lanes": TREE["lanes"] | {"afterwards": {"weight": 1}}})
def operator_recovers(stage: Stage) -> None:
    """Three of five disks are lost for good. The pool waits, says why, and is forced on."""
    stage.found()
    old_lanes = [lane for lane in stage.lanes if lane != "afterwards"]
    stage.send([stage.tasks.any(lane, stage.rng) for lane in old_lanes * 50])
    wait_until(stage.load.is_settled, HEAL_S)
    victims = stage.pick(3)
    survivor = stage.pool.others(*victims)[0]
    stage.pool.kill(*victims)
    for victim in victims:
        disk.wipe(victim)
    stage.pool.start(*victims)

    def waits_for() -> list[str]:
        return list((stage.pool.status(survivor) or {}).get("waiting_for", []))

    stage.require("operator", wait_until(waits_for, 20), "the status says what it waits for")
    stage.wait(5)
    status = stage.pool.allot("status", "--url", survivor.url)
    stage.require("operator", "recover" in status.stdout, "allot status points to allot recover")
    _force(stage, survivor)
    wait_until(lambda: (stage.pool.status(survivor) or {}).get("ready"), 20)
    stage.wait(5)
    _force_shards(stage, survivor)
    stage.recorder.mark("forced", lanes=old_lanes)
    stage.pool.await_health()
    stage.load.forget(old_lanes)
    stage.load.mix(["afterwards"])
    stage.wait(4)


@scenario()
def machine_never_returns(stage: Stage) -> None:
    """All peers are killed and only four return. Forcing the shards that wait must lose nothing."""
    stage.begin()
    (gone,) = stage.pick(1)
    survivors = stage.pool.others(gone)
    stage.pool.kill(*stage.pool.peers)
    disk.wipe(gone)
    stage.pool.start(*survivors)
    wait_until(lambda: (stage.pool.status(survivors[0]) or {}).get("ready"), HEAL_S)
    stage.wait(8)
    _force_shards(stage, survivors[0])
    stage.pool.await_health(survivors)


def _force_shards(stage: Stage, survivor: Peer) -> None:
    status = stage.pool.status(survivor)
    stuck = [shard["shard"] for shard in status["shards"] if not shard["serving"]]
    if stuck:
        said = " ".join(status["waiting_for"])
        stage.require(
            "operator", "shard" in said.lower(), f"the status names the shards that wait: {said}"
        )
        warning = stage.pool.allot("recover", "--url", survivor.url, "--shard", str(stuck[0]))
        named = re.search("los[est]", warning.stdout + warning.stderr)
        stage.require("operator", bool(named), "allot recover --shard says what could be lost")
    for shard in stuck:
        body = {"shard": shard, "confirm": True}
        stage.pool.client.call(survivor.url, "POST", "/v1/recover", body)


def _force(stage: Stage, survivor: Peer) -> None:
    recover = ("recover", "--url", survivor.url, "--key", stage.pool.key)
    epoch = stage.pool.status(survivor)["epoch"]
    warning = stage.pool.allot(*recover)
    named = re.search("los[est]", warning.stdout + warning.stderr)
    stage.require("operator", bool(named), "allot recover says what could be lost")
    unchanged = stage.pool.status(survivor)["epoch"] == epoch
    stage.require("operator", unchanged, "allot recover changes nothing without --yes")
    forced = stage.pool.allot(*recover, "--yes")
    if forced.returncode:
        raise StuckError(f"allot recover --yes: {forced.stderr}")
