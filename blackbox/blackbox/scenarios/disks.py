"""Disks that are lost, old, full or damaged."""

import re
from collections.abc import Callable
from pathlib import Path

from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import wait_until


def _back_up(stage: Stage, peer: Peer) -> None:
    stage.pool.kill(peer)
    disk.back_up(peer)
    stage.pool.heal()
    stage.wait(3)


def _lean_on(stage: Stage, healed: Peer) -> None:
    """Destroys two other peers, so that what the healed one holds is needed."""
    victims = stage.rng.sample(stage.pool.others(healed), 2)
    stage.pool.destroy(*victims)
    stage.pool.await_health(stage.pool.others(*victims))


@scenario()
def wiped_in_turn(stage: Stage) -> None:
    """Every disk is wiped in turn, each as soon as the pool says that it is healthy."""
    stage.begin()
    for victim in stage.pick(5):
        stage.pool.destroy(victim)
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


def _harm_and_heal(stage: Stage, victim: Peer, file: Path, harm: Callable[[Path], None]) -> None:
    stage.recorder.mark("damage", host=victim.host, file=file.name, harm=harm.__name__)
    harm(file)
    log_size = victim.log.stat().st_size
    stage.pool.heal()
    stage.wait(1)
    named = re.search("damage|corrupt", victim.said(log_size), re.IGNORECASE)
    stage.require("damage", bool(named), f"{victim.host} names {harm.__name__} of {file.name}")


def _damage(stage: Stage, pattern: str, harms: list[Callable[[Path], None]]) -> None:
    stage.begin()
    victims = stage.pick(len(harms))
    for victim, harm in zip(victims, harms, strict=True):
        stage.pool.kill(victim)
        if not any((victim.data / "store").glob(pattern)):
            # A restart turns the log into a table.
            stage.pool.heal()
            stage.pool.kill(victim)
        _harm_and_heal(stage, victim, disk.largest(victim, pattern), harm)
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


@scenario()
def damaged_vote(stage: Stage) -> None:
    """Membership's files are zeroed or cut off. Each peer must say so, and go on as a new disk."""
    stage.begin()
    victims = stage.pick(2)
    harms = [("membership", disk.zero_all), ("view", disk.cut_in_half)]
    for victim, (name, harm) in zip(victims, harms, strict=True):
        stage.pool.kill(victim)
        _harm_and_heal(stage, victim, victim.data / "state" / name, harm)
    _lean_on(stage, victims[-1])
