"""A pool that never stops on its way to another release."""

import random
import re
from pathlib import Path

from blackbox.client import Client
from blackbox.crew import Crew
from blackbox.record import Call, Json
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.scenarios.restarts import begin_full, operate
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import wait_until

STABLE = 5
NEW_MESSAGE = " waves"
OLD_REFUSAL = r"tasks\[0\]\.greeting: unknown field.*later release"
NEW_REFUSAL = r"tasks\[0\]\.greeting: needs level.*allot upgrade finish"
SHUT_OUT = r"The pool is at level \d+, and this peer runs allot"
UNREADABLE = r"later release of allot|resolve type id|unreadable|internal error"


def _greeter(stage: Stage, sleep_ms: int = 0) -> Json:
    """A command with the new option, which it must print."""
    work = 'echo "greeted: $ALLOT_GREETING"'
    request = stage.tasks.command("web/ads", sleep_ms, work=work, greeting="hello")
    return stage.foretell(request, "succeeded", output="^greeted: hello\n")


def _stamp(peer: Peer) -> int:
    return int((peer.data / "format").read_text().split()[-1])


def _roll(stage: Stage, peers: list[Peer], to: Path) -> None:
    """Half of them are stopped, and the others killed."""
    for turn, peer in enumerate(peers):
        peer.allot = to
        if turn % 2:
            stage.pool.kill(peer)
        else:
            peer.terminate()
            stage.pool.await_exit(peer)
        peer.start()
        stage.pool.await_ready(peer)


def _strike(stage: Stage) -> None:
    """Cuts one stable peer off and pauses another, so that shards pass between the releases."""
    cut_off, paused = stage.rng.sample(stage.pool.peers[:STABLE], 2)
    stage.pool.split(cut_off)
    stage.wait(2)
    paused.pause()
    stage.wait(5)
    stage.pool.heal()


def _require_said(stage: Stage, command: str, code: int, pattern: str) -> None:
    done = stage.pool.allot(*command.split())
    said = done.stdout + done.stderr
    held = done.returncode == code and bool(re.search(pattern, " ".join(said.split())))
    stage.require("upgrade", held, f"`allot {command}` exits with {code} and /{pattern}/: {said}")


def _roll_all(stage: Stage, to: Path, later: Path) -> None:
    peers = stage.pick(len(stage.pool.peers))
    first, rest = peers[:4], peers[4:]
    _roll(stage, first, to)
    _strike(stage)
    behind = sorted(peer.host for peer in stage.pool.peers if peer.allot != later)
    _require_said(stage, "upgrade finish", 1, f"{behind[0]}.* cannot speak level")
    _require_said(stage, "status", 0, "upgrade is unfinished")
    _roll(stage, rest, to)
    stage.pool.await_health()


def _require_refusals(stage: Stage, calls: list[Call]) -> None:
    taken = [call.reply for call in calls if call.status == 200]
    stage.require("upgrade", not taken, f"the new option is not taken early: {taken[:1]}")
    messages = [str(call.reply) for call in calls if call.status == 400]
    counts = [sum(bool(re.search(p, m)) for m in messages) for p in (OLD_REFUSAL, NEW_REFUSAL)]
    stage.figure(f"old and new gateways refused the option {counts[0]} and {counts[1]} times")
    clear = all(counts) and sum(counts) == len(messages)
    stage.require("upgrade", clear, f"both releases say why they refuse it: {set(messages)}")


def _require_unlogged(stage: Stage, pattern: str) -> None:
    lines = [line for p in stage.pool.peers for line in re.findall(f".*(?:{pattern}).*", p.said())]
    stage.require("upgrade", not lines, f"no peer logs /{pattern}/: {lines[:3]}")


def _require_shut_out(stage: Stage, late: list[Peer]) -> None:
    """The `late` ones missed the finish. One that did not has it in its folder."""
    stamped = stage.pool.others(*late)[-1]
    stage.pool.kill(stamped)
    for peer in [*late, stamped]:
        peer.allot = stage.build.allot
        peer.start()
    stamped.expect_refusal()
    stage.require_log("upgrade", [stamped], "its pool is at level")
    stage.pool.await_exit(stamped)
    stage.require("upgrade", bool(stamped.exit_code()), f"{stamped.host} exits with an error")
    for peer in late:
        stage.require_log("upgrade", [peer], SHUT_OUT)
        status = stage.pool.status(peer)
        told = re.search(SHUT_OUT, str(status.get("waiting_for")))
        stage.require("upgrade", bool(told), f"{peer.host} stays out, and says why: {status}")
    _roll(stage, [late[0], stamped, *late[1:]], _next(stage))


def _next(stage: Stage) -> Path:
    if stage.build.next is None:
        raise ValueError("this scenario needs --next")
    return stage.build.next


def _begin(stage: Stage) -> None:
    pool = stage.pool
    for peer in pool.peers:
        peer.slots = 4
        peer.options = ["--grace", "8s"] + ["--worker-only"] * (peer in pool.peers[STABLE:])
    stage.found(pool.peers[:STABLE])
    pool.heal()
    stage.load.mix(stage.lanes)
    stage.load.keep_backlog("batch", 40, (100, 2500), commands=True)


@scenario(peers=STABLE + 2, by_default=False)
def upgrade_and_back(stage: Stage) -> None:
    """With --previous: the last release opens what this one has written, until the finish."""
    _begin(stage)
    own = stage.build.allot
    for release in (own, stage.build.previous, own):
        _roll_all(stage, release, own)
    _require_said(stage, "upgrade finish", 0, "Nothing is left")
    _strike(stage)
    _require_unlogged(stage, UNREADABLE)


@scenario(peers=STABLE + 2, by_default=False)
def upgrade_live(stage: Stage) -> None:
    """With --next: under load and faults, all peers go forward, back and forward, and finish."""
    pool, later = stage.pool, _next(stage)
    _begin(stage)
    level = stage.ask("GET", "/v1/upgrade").reply["level"]
    early: list[Call] = []

    def try_early(client: Client, rng: random.Random) -> None:
        early.append(client.submit(rng.choice(pool.urls), [_greeter(stage)]))

    eager = Crew(pool.client, stage.seed)
    eager.add("eager", 0.2, try_early)
    for release in (later, stage.build.allot, later):
        _roll_all(stage, release, later)
    eager.stop()
    _require_refusals(stage, early)
    _require_unlogged(stage, f"{NEW_MESSAGE}|{UNREADABLE}")
    stamps = {_stamp(peer) for peer in pool.peers}
    stage.require("upgrade", stamps == {level}, f"the folders are still at {level}: {stamps}")

    late = [stage.rng.choice(pool.peers[:STABLE]), pool.peers[STABLE]]
    pool.kill(*late)
    _require_said(stage, "upgrade finish", 0, f"at level {level + 1}\\. Nothing is left")
    for gateway in pool.others(*late, *pool.peers[STABLE:]):
        stage.store([_greeter(stage, 1000) for _ in range(10)], gateway)
    if not wait_until(lambda: all(_stamp(p) == level + 1 for p in pool.others(*late)), HEAL_S):
        raise StuckError("a member's folder does not get the new level")
    _require_shut_out(stage, late)
    greeters = stage.store([_greeter(stage, 1000) for _ in range(100)])
    _strike(stage)
    greeters += stage.store([_greeter(stage, 1000) for _ in range(50)])
    pool.kill(*pool.peers)
    pool.heal()
    stage.finish(greeters)
    for peer in pool.peers[:STABLE]:
        stage.require_log("upgrade", [peer], NEW_MESSAGE)
    _require_said(stage, "upgrade status", 0, f"at level {level + 1}\\. Nothing is left")


@scenario(by_default=False)
def upgrade_by_the_manual(stage: Stage) -> None:
    """With --next: the manual's steps, with a trial that goes back. No task runs twice."""
    pool, later = stage.pool, _next(stage)
    begin_full(stage, stable=4)
    trial = stage.pick(2)
    for peers, release in ((trial, later), (trial, stage.build.allot), (pool.peers, later)):
        for peer in peers:
            peer.allot = release
        done = operate(stage, peers, "restart", *(peer.host for peer in peers))
        stage.require("upgrade", done.returncode == 0, f"the roll succeeds: {done.stderr}")
    _require_said(stage, "upgrade status", 0, "Every member speaks")
    _require_said(stage, "upgrade finish", 0, "Nothing is left")
    stage.store([_greeter(stage) for _ in range(10)])
