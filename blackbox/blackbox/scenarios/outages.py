"""Pools and shards that wait for disks, and the operator who forces them on."""

import re

from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.scenarios.stage import TREE, Stage, scenario
from blackbox.timing import wait_until


@scenario(tree={"lanes": TREE["lanes"] | {"afterwards": {"weight": 1}}})
def operator_recovers(stage: Stage) -> None:
    """Three of five disks are lost for good. The pool waits, says why, and is forced on."""
    stage.found()
    old_lanes = [lane for lane in stage.lanes if lane != "afterwards"]
    stage.send([stage.tasks.any(lane, stage.rng) for lane in old_lanes * 50])
    wait_until(stage.load.is_settled, HEAL_S)
    victims = stage.pick(3)
    survivor = stage.pool.others(*victims)[0]
    stage.pool.destroy(*victims)
    stage.pool.start(*victims)

    def waits_for() -> list[str]:
        return list(stage.pool.status(survivor).get("waiting_for", []))

    stage.require("operator", wait_until(waits_for, 20), "the status says what it waits for")
    stage.wait(5)
    status = stage.pool.allot("status", "--url", survivor.url)
    stage.require("operator", "recover" in status.stdout, "allot status points to allot recover")
    _force(stage, survivor)
    wait_until(lambda: stage.pool.says_ready(survivor), 20)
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
    wait_until(lambda: stage.pool.says_ready(survivors[0]), HEAL_S)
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
        _require_warning(stage, "recover", "--url", survivor.url, "--shard", str(stuck[0]))
    for shard in stuck:
        body = {"shard": shard, "confirm": True}
        stage.pool.client.call(survivor.url, "POST", "/v1/recover", body)


def _force(stage: Stage, survivor: Peer) -> None:
    recover = ("recover", "--url", survivor.url, "--key", stage.pool.key)
    epoch = stage.pool.status(survivor)["epoch"]
    _require_warning(stage, *recover)
    unchanged = stage.pool.status(survivor)["epoch"] == epoch
    stage.require("operator", unchanged, "allot recover changes nothing without --yes")
    forced = stage.pool.allot(*recover, "--yes")
    if forced.returncode:
        raise StuckError(f"allot recover --yes: {forced.stderr}")


def _require_warning(stage: Stage, *command: str) -> None:
    warning = stage.pool.allot(*command)
    named = re.search("los[est]", warning.stdout + warning.stderr)
    stage.require("operator", bool(named), f"allot {' '.join(command)} says what could be lost")
