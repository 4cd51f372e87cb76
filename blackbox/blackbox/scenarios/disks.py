"""Disks that are lost, old, full or damaged."""

import re
from collections.abc import Callable
from pathlib import Path

from blackbox.client import outcomes
from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.scenarios.stage import TREE, Stage, scenario
from blackbox.tasks import HOUR_MS
from blackbox.timing import now, wait_until
from blackbox.tree import with_settings

HELD = {"weight": 1, "paused": True}
TORN_TREE = {"lanes": {"done": {"weight": 1}, "held": HELD, "last": HELD}}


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


@scenario()
def damaged_log(stage: Stage) -> None:
    """Logs are cut off or zeroed. Each peer must name the damage and heal."""
    stage.begin()
    harms = [disk.cut_in_half, disk.zero_middle, disk.zero_all]
    victims = stage.pick(len(harms))
    for victim, harm in zip(victims, harms, strict=True):
        stage.pool.kill(victim)
        # Each of the two logs makes up for the other, where it has the same writes.
        harm(disk.largest(victim, "*.log"))
        _harm_and_heal(stage, victim, disk.redo_log(victim), harm)
    stage.pool.await_health()
    _lean_on(stage, victims[-1])


@scenario()
def one_log_damaged(stage: Stage) -> None:
    """Only one of a peer's two logs is harmed. Whether it notices or not, nothing may be lost."""
    stage.begin()
    (victim,) = stage.pick(1)
    for harm in (disk.cut_in_half, disk.zero_middle, disk.zero_all):
        for redo in (True, False):
            stage.pool.kill(victim)
            harm(disk.redo_log(victim) if redo else disk.largest(victim, "*.log"))
            stage.pool.heal()
            stage.wait(1)
    _lean_on(stage, victim)


@scenario()
def damaged_table(stage: Stage) -> None:
    """Table files are cut off or zeroed. Each peer must name the damage and heal."""
    stage.begin()
    harms = [disk.cut_in_half, disk.zero_middle]
    victims = stage.pick(len(harms))
    for victim, harm in zip(victims, harms, strict=True):
        stage.pool.kill(victim)
        # A restart moves the redo log into the database's log, and that log into a table.
        for _ in range(2):
            if not any((victim.data / "store").glob("*.sst")):
                stage.pool.heal()
                stage.pool.kill(victim)
        _harm_and_heal(stage, victim, disk.largest(victim, "*.sst"), harm)
    stage.pool.await_health()
    _lean_on(stage, victims[-1])


@scenario()
def damaged_vote(stage: Stage) -> None:
    """Membership's files are zeroed or cut off. Each peer must say so, and go on as a new disk."""
    stage.begin()
    victims = stage.pick(2)
    harms = [("membership", disk.zero_all), ("view", disk.cut_to_stub)]
    for victim, (name, harm) in zip(victims, harms, strict=True):
        stage.pool.kill(victim)
        _harm_and_heal(stage, victim, victim.data / "state" / name, harm)
    _lean_on(stage, victims[-1])


@scenario(peers=3, tree=TORN_TREE)
def torn_logs(stage: Stage) -> None:
    """All three logs lose their last byte. An operator gets back all but the torn end."""
    stage.found()
    stage.finish(stage.store([stage.tasks.any("done", stage.rng) for _ in range(100)]))
    stage.store([stage.tasks.command("held", 10) for _ in range(300)])
    stage.wait(1)
    stage.store([stage.tasks.command("last", 10)])
    stage.pool.kill(*stage.pool.peers)
    for peer in stage.pool.peers:
        disk.cut_last_byte(disk.redo_log(peer))
    stage.pool.start_serving(*stage.pool.peers)
    for peer in stage.pool.peers:
        stage.require_log("damage", [peer], "damage")
    wait_until(lambda: all(map(stage.pool.is_in_touch, stage.pool.peers)), 20)
    stage.wait(5)
    said = stage.pool.allot("status").stdout
    stage.require("operator", "recover" in said, f"allot status points to allot recover: {said}")
    forced = stage.pool.allot("recover", "--all-shards", "--yes")
    stage.require("operator", forced.returncode == 0, f"allot recover works: {forced.stderr}")
    stage.recorder.mark("forced", lanes=["last"])
    stage.load.forget(["last"])
    stage.resume(stage.pool.peers[0], "recovered by force")
    stage.pool.await_health()
    stage.apply(with_settings(TORN_TREE, "held", paused=False))


def _found_on_small_disks(stage: Stage) -> None:
    for peer in stage.pool.peers:
        disk.make_small(peer.data.parent)
    stage.found()


@scenario(peers=3)
def all_disks_full(stage: Stage) -> None:
    """Every disk is full. New tasks are refused, and cancels and changes work, also on restart."""
    _found_on_small_disks(stage)
    stage.finish(stage.store([stage.tasks.command("batch", 10)]))
    for job in stage.tasks.jobs[:2]:
        stage.store([stage.tasks.command("batch", HOUR_MS, job=job) for _ in range(200)])
    stage.wait(2)
    for peer in stage.pool.peers:
        stage.recorder.mark("fill", host=peer.host)
    for job, restarted in zip(stage.tasks.jobs, ([], stage.pool.peers), strict=False):
        stage.pool.kill(*restarted)
        for peer in stage.pool.peers:
            disk.fill(peer.data.parent)
        stage.pool.start(*restarted)
        stage.wait(3)
        cancel = stage.ask("POST", "/v1/jobs/cancel", {"lane": "batch", "job": job})
        stage.require("full disk", cancel.status == 200, f"a job is cancelled: {cancel.reply}")
        stage.apply(with_settings(TREE, "batch", weight=stage.rng.randint(2, 1000)))
        new = stage.load.send(
            stage.pool.client, stage.pool.urls[0], [stage.tasks.command("batch", 1)]
        )
        named = outcomes(new)[0]["status"] == "refused" and "disk" in str(new.reply)
        stage.require("full disk", named, f"a new task is refused, naming the disk: {new.reply}")
        said = stage.pool.allot("status").stdout
        stage.require("full disk", "disk" in said, f"allot status names the disks: {said}")
    for peer in stage.pool.peers:
        disk.free(peer.data.parent)
        stage.recorder.mark("free", host=peer.host)
    stage.store([stage.tasks.command("batch", 10) for _ in range(20)])


@scenario(peers=3)
def full_disks_finish(stage: Stage) -> None:
    """On full disks, in German, 4,000 lanes are added and tasks of 45 s finish without a pause."""
    for peer in stage.pool.peers:
        peer.env["LANGUAGE"] = "de_DE:de"
    _found_on_small_disks(stage)
    ids = stage.store([stage.tasks.metered("batch", 45) for _ in range(23)])
    (endless,) = stage.store([stage.tasks.command("batch", HOUR_MS)])
    stage.await_reports([*ids, endless], "start")
    stage.wait(5)
    for peer in stage.pool.peers:
        stage.recorder.mark("fill", host=peer.host)
        disk.fill(peer.data.parent)
    stage.wait(3)
    more = {f"team-{number}": {"weight": 1} for number in range(4000)}
    stage.apply({"lanes": {**TREE["lanes"], **more}})
    stage.ask("POST", f"/v1/tasks/{endless}/cancel")
    stage.apply(TREE)
    stage.finish([*ids, endless])
    paused_ms = [task["result"].get("suspended_ms", 0) for task in stage.read(ids)]
    stage.require("full disk", not any(paused_ms), f"no task is paused: {paused_ms}")
    for peer in stage.pool.peers:
        on_reserve = "lives on its reserve" in peer.said() and "has failed" not in peer.said()
        stage.require("full disk", on_reserve, f"{peer.host} goes on from its reserve")
        disk.free(peer.data.parent)
        stage.recorder.mark("free", host=peer.host)


@scenario(peers=3)
def greedy_tasks(stage: Stage) -> None:
    """Tasks want more scratch space than the disks have, or too many processes. They fail alone."""
    for peer in stage.pool.peers:
        peer.options = ["--slot-processes", "50"]
    _found_on_small_disks(stage)
    stage.load.mix(["web/ads", "web/search"])
    since = now()
    for work, reason in (
        ("while sleep 0.1; do head -c 2M /dev/zero >>big; done", "scratch"),
        ("for n in $(seq 200); do sleep 100 & done", "processes"),
    ):
        requests = [stage.tasks.command("batch", HOUR_MS, work=work) for _ in range(6)]
        stage.finish(stage.store([stage.foretell(r, "failed", reason=reason) for r in requests]))
        stage.wait(2)
    stage.recorder.mark("served", since=since)
