"""Rolls and upgrades during which something else goes wrong."""

import time
from collections.abc import Callable

from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.scenarios.restarts import RESTART_CODE, begin_full
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

# A stable peer's turn, with the 30 s for which the one before it must answer.
TURN_S = 90


def _ask_restart(stage: Stage, peers: list[Peer], *options: str) -> None:
    for peer in peers:
        peer.may_exit = True
        stage.recorder.mark("leave", host=peer.host)
    done = stage.pool.allot("restart", "--no-wait", *options, *(peer.host for peer in peers))
    stage.require("restarts", done.returncode == 0, f"the pool takes the request: {done.stderr}")


def _stages(stage: Stage) -> dict[str, str]:
    return {stop["host"]: stop["stage"] for stop in stage.ask("GET", "/v1/stops").reply["stops"]}


def _manage(peers: list[Peer], until: Callable[[], bool], limit_s: float) -> bool:
    """Is the service manager of `peers` for that long."""

    def step() -> bool:
        for peer in peers:
            if peer.exit_code() == RESTART_CODE:
                peer.start()
        return until()

    return wait_until(step, limit_s)


def _require_over(stage: Stage, limit_s: float) -> None:
    over = _manage(stage.pool.peers, lambda: not _stages(stage), limit_s)
    stage.require("restarts", over, f"the roll ends: {stage.ask('GET', '/v1/stops').reply}")


@scenario(peers=7, by_default=False)
def roll_through_faults(stage: Stage) -> None:
    """A roll waits while a zone is down, outlasts the proposer, and is called off midway."""
    pool = stage.pool
    begin_full(stage, stable=5, orderly=False)
    zone = [pool.peers[1], pool.peers[4]]
    stable, workers = [pool.peers[0], pool.peers[2], pool.peers[3]], pool.peers[5:]
    pool.kill(*zone)
    _ask_restart(stage, stable + workers, "--percent", "100")
    _manage(pool.peers, lambda: False, 50)
    stages = _stages(stage)
    held = stages == {peer.host: "ready" for peer in stable}
    stage.require("restarts", held, f"the workers have restarted, and the others wait: {stages}")
    stage.finish(stage.store([stage.tasks.synthetic(lane, 10) for lane in stage.lanes], stable[0]))

    pool.start(*zone)
    if not wait_until(lambda: not all(peer.is_running() for peer in stable), TURN_S):
        raise StuckError("no stop was granted once the zone was back")
    running = [peer for peer in pool.peers[:5] if peer.is_running()]
    proposer = max(running, key=_last_decree)
    pool.kill(proposer)
    stage.wait(3)
    proposer.start()
    if not _manage(pool.peers, lambda: len(_stages(stage)) <= 1, TURN_S):
        raise StuckError(f"the roll did not go on without its proposer: {_stages(stage)}")
    pool.allot("stops", "cancel", "--all")
    _require_over(stage, HEAL_S)
    pool.heal()
    cordoned = [m["host"] for m in pool.members(proposer).values() if m["state"] != "up"]
    stage.require("restarts", not cordoned, f"every peer takes tasks again, also {cordoned}")


def _last_decree(peer: Peer) -> str:
    """The line begins with its time. Only the proposer logs what an epoch grants or admits."""
    lines = peer.said().splitlines()
    return max((line for line in lines if " grants " in line or " admits " in line), default="")


@scenario(peers=7, by_default=False)
def roll_of_a_crashing_build(stage: Stage) -> None:
    """Workers come back, and keep dying soon after. The roll halts until that is mended."""
    pool = stage.pool
    begin_full(stage, stable=3, orderly=False)
    workers = pool.peers[3:]
    _ask_restart(stage, workers)
    broken: list[Peer] = []
    until = now() + 75
    while now() < until:
        for peer in workers:
            if peer.exit_code() == RESTART_CODE:
                broken.append(peer)
                peer.start()
            elif peer in broken and pool.is_in_touch(peer):
                time.sleep(1)
                pool.kill(peer)
                peer.start()
        time.sleep(0.1)
    hosts = [peer.host for peer in broken]
    stage.require("restarts", 0 < len(broken) <= 2, f"the build reaches two at most: {hosts}")
    said = pool.allot("stops")
    named = all(host in said.stdout and "trial" in said.stdout for host in hosts)
    stage.require("restarts", named, f"`allot stops` names them: {said.stdout}")
    _require_over(stage, 2 * TURN_S)


@scenario(by_default=False)
def finish_in_a_race(stage: Stage) -> None:
    """With --next: a finish on the small side of a split, and one as a peer goes back."""
    pool, later = stage.pool, stage.build.next
    begin_full(stage, stable=5, orderly=False)
    level = stage.ask("GET", "/v1/upgrade").reply["level"]
    pool.kill(*pool.peers)
    for peer in pool.peers:
        peer.allot = later
    pool.heal()
    few = stage.pick(2)
    pool.split(*few)
    done = pool.allot("upgrade", "finish", "--url", few[0].url)
    stage.require("upgrade", done.returncode != 0, f"two of five cannot finish: {done.stdout}")
    pool.heal()
    after = stage.ask("GET", "/v1/upgrade").reply["level"]
    stage.require("upgrade", after == level, f"nor does it apply later: level {after}")

    back, asked = stage.pick(2)
    pool.kill(back)
    back.allot = stage.build.allot
    logged = len(back.log.read_bytes())
    back.start()
    wait_until(lambda: "listening" in back.said(logged), HEAL_S)
    time.sleep(stage.rng.uniform(0, 0.4))
    finish = pool.client.call(asked.url, "POST", "/v1/upgrade/finish", {}, {})
    stage.figure(f"the finish that raced with a peer's return was answered with {finish.status}")
    stage.wait(10)
    after = pool.client.get(asked.url, "/v1/upgrade").reply["level"]
    joined = back.is_running() and pool.is_in_touch(back)
    told = {200: after > level, 409: after == level}.get(finish.status, True)
    stage.require("upgrade", told, f"the answer fits level {after}: {finish.reply}")
    stage.require("upgrade", joined == (after == level), f"one of them wins: level {after}")
    pool.kill(back)
    back.allot = later
