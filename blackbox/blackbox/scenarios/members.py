"""Peers that join, leave or move, and those that must be turned away."""

import shutil
import stat
from dataclasses import replace

from blackbox.rig import cpu, disk
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

GRACE_S = 5
SPREAD_S = 5


def _fill_pool(stage: Stage) -> None:
    stage.load.keep_backlog("batch", 80, (100, 2500), commands=True)


def _mark_spread(stage: Stage) -> None:
    asked = stage.pool.peers[0]

    def at_rest() -> bool:
        """A peer that was slow holds no replica for a while, and the status says so."""
        stage.pool.await_rest()
        return not stage.pool.status(asked)["troubles"]

    if cpu.is_short():
        stage.figure("the machine was short of CPU, so slow peers were waited for")
        wait_until(at_rest, HEAL_S)
    else:
        stage.pool.await_rest()
    replicas = [shard["replicas"] for shard in stage.pool.status(asked)["shards"]]
    stage.recorder.mark("spread", members=stage.pool.members(asked), replicas=replicas)


@scenario(peers=3)
def founding(stage: Stage) -> None:
    """Two peers found nothing, by themselves or when told to. With a third they can be."""
    pool, pair = stage.pool, stage.pool.peers[:2]
    pool.introduce(pool.peers)
    pool.start_serving(*pair)
    refused = pool.init(pair[0], "--patience", "5s")
    stage.require("founding", refused.returncode == 1, f"two are too few: {refused.stderr}")
    pool.start_serving(*pool.others(*pair))
    stage.wait(5)
    for peer in pool.peers:
        for path in ("/readyz", "/v1/peers"):
            call = replace(pool.client, token="unknowable").get(peer.url, path)
            stage.require("founding", call.status == 503, f"{path} gets 503 until then: {call}")
        for secret, mode in ((peer.key, 0o600), (peer.data, 0o700)):
            private = stat.S_IMODE(secret.stat().st_mode) == mode
            stage.require("founding", private, f"{secret} has mode {mode:o}")
    stage.begin()


@scenario(peers=5)
def last_three(stage: Stage) -> None:
    """Two of three are drained. Each may go only when another has come, and is then wiped."""
    old, new = stage.pool.peers[:3], stage.pool.peers[3:]
    stage.found(old)
    stage.load.mix(stage.lanes)
    stage.recorder.mark("orderly")
    stage.wait(3)
    for leaver, successor in zip(old[1:], new, strict=True):
        stage.pool.drain(leaver)
        stage.wait(10)
        stage.require("drain", leaver.is_running(), "the last three members stay")
        reasons = str(stage.pool.status(old[0])["waiting_for"])
        stage.require("drain", "Add a peer" in reasons, f"the status says why: {reasons}")
        stage.pool.start(successor)
        stage.pool.await_exit(leaver)
        disk.wipe(leaver)
    stage.pool.await_health([old[0], *new])


@scenario()
def orderly_stop(stage: Stage) -> None:
    """A busy pool is stopped peer after peer, and comes back without the last one's disk."""
    stage.begin()
    stage.recorder.mark("orderly")
    stage.store([stage.tasks.command("batch", 4000) for _ in range(10)])
    stage.wait(1)
    order = stage.pick(5)
    for peer in order:
        peer.terminate()
        stage.pool.await_exit(peer)
    disk.wipe(order[-1])
    stage.pool.start(*order)
    stage.pool.await_health()


@scenario()
def rolling_restart(stage: Stage) -> None:
    """Each peer of a full pool in turn is drained or sent SIGTERM, and started again."""
    stage.begin()
    _fill_pool(stage)
    stage.recorder.mark("orderly")
    for turn, peer in enumerate(stage.pick(5)):
        stage.send([stage.tasks.command("batch", 2500) for _ in range(10)])
        stage.wait(0.3)
        if turn % 2:
            stage.pool.drain(peer)
        else:
            peer.terminate()
        stage.pool.await_exit(peer)
        peer.start()
        # The manual asks an operator to wait for no more than this.
        stage.pool.await_ready(peer)


@scenario(peers=4)
def grace_ends(stage: Stage) -> None:
    """A peer gets SIGTERM while it runs long commands. It exits in time, and they run again."""
    for peer in stage.pool.peers:
        peer.options = ["--grace", f"{GRACE_S}s"]
    stage.begin()
    stage.store([stage.tasks.command("batch", 9000) for _ in range(28)])
    stage.wait(1)
    (leaver,) = stage.pick(1)
    leaver.terminate()
    since = now()
    leaver.wait()
    took_s = now() - since
    stage.require("drain", took_s <= GRACE_S, f"it exits within its grace: {took_s:.1f} s")


@scenario(peers=6)
def all_replaced(stage: Stage) -> None:
    """A full pool of three grows to six, and the first three are drained and wiped."""
    old, new = stage.pool.peers[:3], stage.pool.peers[3:]
    stage.found(old)
    stage.load.mix(stage.lanes)
    _fill_pool(stage)
    stage.recorder.mark("orderly")
    stage.wait(3)
    stage.pool.start(*new)
    stage.pool.await_health()
    used = wait_until(lambda: all(stage.has_worked(peer, since=0) for peer in new), SPREAD_S)
    stage.require("growth", used, "every new peer's slots are used at once")
    _mark_spread(stage)
    for peer in old:
        stage.pool.drain(peer)
    for peer in old:
        stage.pool.await_exit(peer)
        disk.wipe(peer)
    stage.pool.await_health(new)
    stage.pool.introduce(new)


@scenario(peers=7)
def zone_lost(stage: Stage) -> None:
    """A zone of three peers is destroyed. The two zones of two have a copy of everything."""
    for peer, zone in zip(stage.pool.peers, "aabbccc", strict=True):
        peer.options = ["--zone", zone]
    stage.begin()
    _mark_spread(stage)
    survivors, doomed = stage.pool.peers[:4], stage.pool.peers[4:]
    stage.pool.destroy(*doomed)
    stage.pool.await_health(survivors)


@scenario()
def pool_moves(stage: Stage) -> None:
    """All peers are killed. They return at new addresses, and then at each other's."""
    stage.begin()
    peers = stage.pool.peers
    stage.pool.kill(*peers)
    for peer in peers:
        peer.move(port=7500)
    stage.pool.introduce(peers)
    stage.pool.heal()
    stage.wait(2)
    stage.pool.kill(*peers)
    folders = [peer.data for peer in peers]
    for peer, folder in zip(peers, folders[1:] + folders[:1], strict=True):
        peer.data = folder
    stage.pool.heal()
    stage.wait(2)


def _move_majority(stage: Stage) -> None:
    stage.begin()
    peers = stage.pool.peers
    for port in range(7501, 7505):
        movers = stage.pick(len(peers) // 2 + 1)
        stage.pool.kill(*movers)
        for peer in movers:
            peer.move(port)
        stage.pool.introduce(peers)
        stage.pool.heal()
        stage.wait(1)


@scenario(peers=3)
def two_of_three_move(stage: Stage) -> None:
    """Two of three peers are killed and return at new addresses, four times."""
    _move_majority(stage)


@scenario()
def three_of_five_move(stage: Stage) -> None:
    """The same with three of five."""
    _move_majority(stage)


def _knock(stage: Stage, peer: Peer, flaw: str) -> None:
    stage.recorder.mark("stranger", address=peer.address, flaw=flaw)
    peer.start()
    peer.may_exit = True


@scenario(peers=4)
def strangers(stage: Stage) -> None:
    """Peers start with a wrong key, a later format, a live peer's folder and a copy of it."""
    stage.begin()
    member = stage.pool.peers[0]
    wrong_key, newer, squatter, clone = (stage.pool.stranger() for _ in range(4))
    wrong_key.key = wrong_key.data.with_name("other.key")
    stage.pool.allot("keygen", str(wrong_key.key))
    _knock(stage, wrong_key, "a wrong key")
    newer.data.mkdir()
    (newer.data / "format").write_text("allot data format 999\n")
    _knock(stage, newer, "a later format")
    squatter.data = member.data
    _knock(stage, squatter, "a live peer's folder")
    # Its store changes while it is copied, and it is the disk's id in `state` that matters.
    shutil.copytree(member.data, clone.data, ignore=shutil.ignore_patterns("store", "tasks"))
    _knock(stage, clone, "a copy of a live peer's folder")
    stage.require_log("strangers", [wrong_key], "different pool key")
    stage.require_log("strangers", stage.pool.peers, "different pool key")
    stage.require_log("strangers", [newer], "999")
    stage.require_log("strangers", [squatter], "another peer")
    stage.require("strangers", stage.pool.init(member).returncode == 1, "a pool is founded once")
    stage.wait(8)
    for peer in (newer, squatter):
        stage.require("strangers", bool(peer.exit_code()), f"{peer.host} exits with an error")
    stage.pool.kill(wrong_key, newer, squatter, clone)
