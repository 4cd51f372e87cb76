"""Peers that stop with the pool's leave: rolls, single machines and the whole pool."""

import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now

RESTART_CODE = 76
COMMAND_LIMIT_S = 400


def begin_full(stage: Stage, stable: int, orderly: bool = True) -> None:
    """The pool is full of commands that outlast each peer's grace, so SIGTERM would kill them."""
    for number, peer in enumerate(stage.pool.peers):
        peer.slots = 4
        peer.options = ["--grace", "2s", "--zone", "abc"[number % 3]]
        peer.options += ["--worker-only"] * (number >= stable)
    stage.found(stage.pool.peers[:stable])
    stage.pool.heal()
    stage.load.keep_backlog("batch", 5 * len(stage.pool.peers), (500, 8000), commands=True)
    if orderly:
        stage.recorder.mark("orderly")
    stage.wait(3)


def _probe(stage: Stage) -> None:
    """Submits once to a peer that is ready, as through a load balancer."""
    peer = stage.rng.choice(stage.pool.stable)
    if stage.pool.client.get(peer.url, "/readyz").status == 200:
        task = stage.tasks.synthetic("web/search", 10)
        stage.send([task], peer)
        stored = task["key"] in {request["key"] for request in stage.load.stored().values()}
        stage.require("restarts", stored, f"{peer.host} accepts a task at the first try")


def operate(
    stage: Stage,
    peers: list[Peer],
    *command: str,
    broken: Sequence[Peer] = (),
    probes: bool = True,
    limit_s: float = COMMAND_LIMIT_S,
) -> subprocess.CompletedProcess[str]:
    """Runs a command that stops `peers`, and is the service manager of those that have one."""
    for peer in peers:
        peer.may_exit = True
        stage.recorder.mark("leave", host=peer.host)
    with ThreadPoolExecutor() as threads:
        done = threads.submit(stage.pool.allot, *command, timeout_s=limit_s)
        while not done.done():
            for peer in peers:
                if peer.exit_code() == RESTART_CODE and peer not in broken:
                    peer.start()
            if probes:
                _probe(stage)
            time.sleep(0.1)
    return done.result()


@scenario(peers=8)
def roll(stage: Stage) -> None:
    """One command restarts five stable peers and three workers. Nothing is killed or refused."""
    begin_full(stage, stable=5)
    pool, since = stage.pool, now()
    before = pool.members(pool.peers[0]).keys()
    done = operate(stage, pool.peers, "restart", "--all", "--percent", "25")
    stage.figure(f"the roll took {now() - since:.0f} s")
    stage.require("restarts", done.returncode == 0, f"the roll succeeds: {done.stderr}")
    pool.await_health()
    stayed = before & pool.members(pool.peers[0]).keys()
    stage.require("restarts", not stayed, f"every peer has restarted, also {stayed}")


@scenario()
def roll_is_held(stage: Stage) -> None:
    """A peer does not come back. The roll halts and names it, and goes on once it is excused."""
    begin_full(stage, stable=5)
    lost, follower = stage.pick(2)
    operate(stage, [lost], "restart", "--no-wait", lost.host, broken=[lost])
    held = operate(stage, [follower], "restart", follower.host)
    named = held.returncode == 1 and lost.host in held.stderr
    stage.require("restarts", named, f"the command fails, and names {lost.host}: {held.stderr}")
    status = str(stage.pool.status(follower)["waiting_for"])
    stage.require("restarts", lost.host in status, f"so does the status: {status}")
    stage.pool.allot("stops", "cancel", lost.host)
    done = operate(stage, [follower], "restart", follower.host)
    stage.require("restarts", done.returncode == 0, f"the roll goes on: {done.stderr}")


@scenario(peers=4)
def stop_one_machine(stage: Stage) -> None:
    """`allot stop` on a machine returns once its peer is out, though it was given no other URL."""
    begin_full(stage, stable=4)
    for peer in stage.pick(2):
        done = operate(stage, [peer], "stop", peer.host, "--url", peer.url)
        stage.require("restarts", done.returncode == 0, f"the stop succeeds: {done.stderr}")
        stage.pool.await_exit(peer)
        stage.require("restarts", peer.exit_code() == 0, f"it exits with 0: {peer.exit_code()}")
        peer.start()
        stage.pool.await_ready(peer)


@scenario(peers=6)
def stop_the_pool(stage: Stage) -> None:
    """One command stops a full pool. It comes back by itself, even without one disk."""
    begin_full(stage, stable=4)
    peers = stage.pool.peers
    done = operate(stage, peers, "stop", "--all", probes=False)
    stage.require("restarts", done.returncode == 0, f"the stop succeeds: {done.stderr}")
    for peer in peers:
        stage.pool.await_exit(peer)
        stage.require("restarts", peer.exit_code() == 0, f"it exits with 0: {peer.exit_code()}")
    disk.wipe(stage.rng.choice(peers[:4]))
