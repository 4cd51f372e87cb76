"""Shares, the tree's rules, tasks' options, and leaving in good order."""

import copy
import random
import time
from dataclasses import replace

from blackbox.client import Client
from blackbox.load import wait_until
from blackbox.record import Json, now
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.scenarios.stage import TREE, Stage, scenario

FAIR_TREE = {
    "lanes": {
        "short": {"weight": 1},
        "long": {"weight": 2},
        "web": {"weight": 3, "lanes": {"search": {"weight": 2}, "ads": {"weight": 1}}},
    }
}
LENGTHS_MS = {
    "short": (50, 80),
    "long": (500, 1500),
    "web/search": (50, 600),
    "web/ads": (200, 200),
}
PAUSE_SPREADS_S = 1.0


def _share(stage: Stage, seconds: float) -> None:
    stage.found()
    for lane, lengths_ms in LENGTHS_MS.items():
        stage.load.keep_backlog(lane, 80_000 // sum(lengths_ms), lengths_ms, stage.pool.urls)
    stage.wait(5)
    since = now()
    time.sleep(seconds)
    stage.recorder.mark("backlogged", since=since, tree=FAIR_TREE)


@scenario(tree=FAIR_TREE)
def shares(stage: Stage) -> None:
    """Four backlogged lanes with tasks of unlike lengths, judged over 30 s."""
    _share(stage, 30)


@scenario(tree=FAIR_TREE, by_default=False)
def shares_ten_minutes(stage: Stage) -> None:
    """The same, over the promised 10 minutes."""
    _share(stage, 600)


@scenario(tree={"lanes": {"free": {"weight": 1}, "capped": {"weight": 5, "cap": 6}}})
def cap(stage: Stage) -> None:
    """A capped lane stays backlogged through a crash and a split."""
    stage.found()
    stage.load.mix(["free"])
    stage.load.keep_backlog("capped", 60, (100, 500), stage.pool.urls)
    stage.wait(4)
    stage.pool.kill(*stage.pick(1))
    stage.wait(4)
    stage.pool.heal()
    stage.pool.split(*stage.pick(2))
    stage.wait(5)


@scenario()
def lane_changes(stage: Stage) -> None:
    """A group is paused. Then two clients keep replacing the tree, through a crash."""
    stage.begin()
    paused: Json = copy.deepcopy(TREE)
    paused["lanes"]["web"]["paused"] = True
    _apply(stage, paused)
    since = now() + PAUSE_SPREADS_S
    stage.wait(4)
    stage.recorder.mark("paused", lane="web", since=since)
    _apply(stage, TREE)

    def change(client: Client, rng: random.Random) -> None:
        tree: Json = copy.deepcopy(TREE)
        tree["lanes"]["batch"]["weight"] = rng.randint(1, 1000)
        tree["lanes"]["web"]["lanes"]["ads"]["weight"] = rng.choice([-1, rng.randint(1, 1000)])
        client.call(rng.choice(stage.pool.urls), "PUT", "/v1/lanes", tree)
        for url in stage.pool.urls:
            client.get(url, "/v1/lanes")

    for name in ("changer-1", "changer-2"):
        stage.load.senders.add(name, 0.3, change)
    stage.wait(3)
    stage.pool.kill(*stage.pick(1))
    stage.wait(4)


def _apply(stage: Stage, tree: Json) -> None:
    patient = replace(stage.pool.client, timeout_s=HEAL_S)
    call = patient.call(stage.pick(1)[0].url, "PUT", "/v1/lanes", tree)
    if call.status != 200:
        raise StuckError(f"a healthy pool did not take a new tree: {call.reply}")


@scenario()
def task_options(stage: Stage) -> None:
    """Retries, wide tasks and at-most-once through a crash, and requests that must be rejected."""
    stage.begin()
    client, (url, *_) = stage.pool.client, stage.pool.urls
    good = stage.tasks.command("batch", 10)
    invalid = client.submit(url, [good, stage.tasks.synthetic("no/such", 10)])
    stage.require("requests", invalid.status == 400, "an unknown lane gets 400")
    stranger = replace(client, token="wrong").submit(url, [stage.tasks.command("batch", 10)])
    stage.require("requests", stranger.status == 401, "a wrong token gets 401")
    for round_number in range(2):
        stage.send([stage.tasks.command("batch", 100, 3, retries=n % 3) for n in range(12)])
        stage.send([stage.tasks.synthetic("web/ads", 200, slots=slots) for slots in (2, 3, 5, 8)])
        stage.send([stage.tasks.command("web/search", 3000, at_most_once=True) for _ in range(15)])
        stage.wait(2)
        if round_number:
            stage.pool.kill(*stage.pick(1))
        stage.wait(3)


@scenario()
def rolling_restart(stage: Stage) -> None:
    """Each peer in turn is drained or sent SIGTERM, and started again. Nothing may run twice."""
    stage.begin()
    stage.recorder.mark("orderly")
    for turn, peer in enumerate(stage.pick(5)):
        stage.send([stage.tasks.command("batch", 2500) for _ in range(10)])
        stage.wait(0.3)
        if turn % 2:
            peer.may_exit = True
            drain = stage.pool.allot("drain", "--url", peer.url)
            stage.require("drain", drain.returncode == 0, f"allot drain works: {drain.stderr}")
        else:
            peer.terminate()
        if not wait_until(lambda: not peer.is_running(), HEAL_S):  # noqa: B023
            raise StuckError(f"{peer.host} did not leave within {HEAL_S} s")
        stage.pool.heal()
