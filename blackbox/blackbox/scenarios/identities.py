"""Disks that are lost, folders that are moved or copied, and peers that pass for others."""

import re
import shutil

from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import wait_until


def _waits_for(stage: Stage, peer: Peer) -> str:
    return " ".join(stage.pool.status(peer).get("waiting_for", []))


def _require_status(stage: Stage, peer: Peer, text: str) -> None:
    said = wait_until(lambda: text in _waits_for(stage, peer), HEAL_S)
    stage.require("operator", said, f"the status of {peer.host} says '{text}'")


@scenario()
def disk_forgotten(stage: Stage) -> None:
    """All peers are killed and only four return. The shards open once the fifth is forgotten."""
    stage.begin()
    (gone,) = stage.pick(1)
    survivors = stage.pool.others(gone)
    stage.pool.kill(*stage.pool.peers)
    disk.wipe(gone)
    stage.pool.start(*survivors)
    _require_status(stage, survivors[0], "allot forget")
    (lost,) = set(re.findall(r"with id (\w+)", _waits_for(stage, survivors[0])))
    taken = wait_until(lambda: stage.pool.allot("forget", lost).returncode == 0, HEAL_S)
    stage.require("operator", taken, "the disk that the status names can be forgotten")
    stage.pool.await_health(survivors)


@scenario()
def folders_moved(stage: Stage) -> None:
    """Three of five folders move to other paths. They wait until they are said to have moved."""
    stage.begin()
    movers = stage.pick(3)
    stage.pool.kill(*movers)
    for peer in movers:
        peer.data = peer.data.rename(peer.data.with_name("moved"))
    stage.pool.start(*movers)
    for peer in movers:
        _require_status(stage, peer, "allot folder moved")
    tell = ("folder", "moved", *(str(peer.data) for peer in movers))
    early = stage.pool.allot(*tell)
    stage.require("operator", early.returncode == 1, f"a folder in use is left alone: {early}")
    stage.pool.kill(*movers)
    told = stage.pool.allot(*tell)
    stage.require("operator", told.returncode == 0, f"stopped folders are told: {told}")
    stage.pool.heal()
    stage.wait(2)


@scenario(peers=3)
def backup_tried_out(stage: Stage) -> None:
    """Copies of all folders are refounded beside the pool, under its key and with its --join."""
    pool = stage.pool
    pool.found(pool.peers)
    stage.recorder.mark("unrecorded", lane="batch")
    pool.allot("submit", "--lane", "batch", "--job", "before", "--array", "1-50", "--wait", "true")
    pool.kill(*pool.peers)
    copies = [pool.stranger() for _ in pool.peers]
    for peer, copy in zip(pool.peers, copies, strict=True):
        shutil.copytree(peer.data, copy.data, ignore=shutil.ignore_patterns("allot-cells-*"))
        copy.join = [*peer.join, copies[0].address]
    pool.heal()
    members = set(pool.members(pool.peers[0]))
    name = pool.allot("folder", "refound", str(copies[0].data)).stdout.split()[-2]
    pool.allot("folder", "refound", "--as", name, *(str(copy.data) for copy in copies))
    for copy in copies:
        copy.start()
    for copy in copies:
        pool.await_ready(copy)
    waited = pool.allot("job", "wait", "before", "--url", copies[0].url)
    stage.require("backup", waited.returncode == 0, f"the copies have the job: {waited}")
    stage.watch()
    stage.load.mix(["web/ads"])
    stage.wait(3)
    stage.require("backup", set(pool.members(pool.peers[0])) == members, "the pool is untouched")
    listed = pool.allot("peers", "--url", copies[0].url).stdout
    apart = copies[1].address in listed and not any(member in listed for member in members)
    stage.require("backup", apart, f"the copies are a pool apart: {listed}")
    pool.kill(*copies)


@scenario(peers=4)
def doubles(stage: Stage) -> None:
    """Peers start with a running peer's --advertise, and with its --node-id."""
    member = stage.pool.peers[3]
    member.options += ["--node-id", "fourth"]
    stage.begin()
    members = set(stage.pool.members(member))
    namesake, clone = stage.pool.stranger(), stage.pool.stranger()
    namesake.options += ["--advertise", member.address]
    clone.options += ["--node-id", "fourth"]
    for double, remedy in (namesake, "--advertise"), (clone, "--node-id"):
        stage.recorder.mark("stranger", address=double.address, flaw=f"another's {remedy}")
        double.start()
        stage.require_log("strangers", [double], remedy)
    stage.wait(20)
    same = set(stage.pool.members(stage.pool.peers[0])) == members
    stage.require("strangers", same, "the members are as they were")
    stage.pool.kill(namesake, clone)
