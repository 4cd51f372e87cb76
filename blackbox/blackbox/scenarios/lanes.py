"""The tree's rules, and changes of the tree under load."""

import random

from blackbox.checks.lanes import SPREADS_S
from blackbox.client import Client, outcomes
from blackbox.record import Json
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import TREE, Stage, scenario
from blackbox.timing import now, wait_until
from blackbox.tree import with_settings

CAPPED_TREE = {
    "lanes": {
        "free": {"weight": 1},
        "group": {"weight": 5, "cap": 20, "lanes": {"a": {"weight": 1}, "b": {"weight": 1}}},
    }
}
NARROW_TREE = {"lanes": {"narrow": {"weight": 1, "shards": 1}}}
MAX_WAITING = 50
GROUP_OF_20 = {"weight": 1, "lanes": {f"lane{n}": {"weight": n + 1} for n in range(20)}}
KEPT: Json = {"kept": {"weight": 1, "shards": 2}}
HELD: Json = {"weight": 1, "paused": True}
SLOW: Json = {"weight": 1, "cap": 1}


@scenario(tree={"lanes": {"free": {"weight": 1}, "capped": {"weight": 5, "cap": 6}}})
def cap(stage: Stage) -> None:
    """A capped lane stays backlogged through a crash and a split."""
    stage.found()
    stage.load.mix(["free"])
    stage.load.keep_backlog("capped", 60, (100, 500))
    stage.wait(4)
    stage.pool.kill(*stage.pick(1))
    stage.wait(4)
    stage.pool.heal()
    stage.pool.split(*stage.pick(2))
    stage.wait(5)


@scenario(tree=CAPPED_TREE)
def cap_changes(stage: Stage) -> None:
    """A group's cap is lowered under long commands and raised, also in a crash and in a split."""
    stage.found()
    stage.load.mix(["free"])
    stage.store([stage.tasks.command("group/a", 6000) for _ in range(12)])
    stage.load.keep_backlog("group/b", 60, (100, 500))
    stage.wait(2)
    stage.apply(with_settings(CAPPED_TREE, "group", cap=4))
    stage.wait(1)
    (last,) = stage.store([stage.tasks.synthetic("group/a", 10)])
    stage.require_cause(last, "capped")
    stage.wait(5)
    stage.apply(CAPPED_TREE)
    stage.wait(2)
    (victim,) = stage.pick(1)
    stage.pool.kill(victim)
    stage.apply(with_settings(CAPPED_TREE, "group", cap=8))
    stage.wait(3)
    stage.pool.heal()
    stage.pool.split(*stage.pick(2))
    stage.wait(3)
    stage.apply(with_settings(CAPPED_TREE, "group", cap=3))
    stage.wait(2)
    stage.pool.heal()
    stage.wait(4)


@scenario()
def lane_changes(stage: Stage) -> None:
    """A group is paused. Then two clients keep replacing the tree, through a crash."""
    stage.begin()
    stage.apply(with_settings(TREE, "web", paused=True))
    since = now() + SPREADS_S
    stage.wait(4)
    stage.recorder.mark("paused", lane="web", since=since)
    stage.apply(TREE)

    def change(client: Client, rng: random.Random) -> None:
        tree = with_settings(TREE, "batch", weight=rng.randint(1, 1000))
        tree = with_settings(tree, "web/ads", weight=rng.choice([-1, rng.randint(1, 1000)]))
        client.call(rng.choice(stage.pool.urls), "PUT", "/v1/lanes", tree)
        for url in stage.pool.urls:
            client.get(url, "/v1/lanes")

    for name in ("changer-1", "changer-2"):
        stage.load.senders.add(name, 0.3, change)
    stage.wait(3)
    stage.pool.kill(*stage.pick(1))
    stage.wait(4)


@scenario(peers=3, tree={"lanes": KEPT | {"removed": SLOW, "abandoned": HELD, "divided": HELD}})
def lanes_reshaped(stage: Stage) -> None:
    """Lanes that hold tasks are removed or given children, and the pool restarts. None is lost."""
    stage.found()
    stage.load.mix(["kept"])
    held = [stage.tasks.command(lane, 100) for lane in ("removed", "divided") * 100]
    stage.store(held)
    abandoned = [stage.tasks.command("abandoned", 100) for _ in range(100)]
    stage.store([stage.foretell(request, "cancelled") for request in abandoned])
    tree = {"lanes": KEPT | {"divided": {"weight": 1, "lanes": {"child": {"weight": 1}}}}}
    absurd = (("weight", 0), ("weight", -1), ("weight", 1e300), ("shards", 1), ("shards", 3))
    for field, value in absurd:
        call = stage.ask(
            "PUT", "/v1/lanes", with_settings(tree, "kept", **{field: value}), force="true"
        )
        clear = call.status in (400, 409) and field in call.reply["error"]["message"]
        stage.require("lanes", clear, f"{field}: {value} is refused by name: {call.reply}")
    slip = stage.ask("PUT", "/v1/lanes", tree)
    named = slip.status == 409 and "abandoned" in slip.reply["error"]["message"]
    stage.require("lanes", named, f"without force it is refused, naming the lanes: {slip.reply}")
    stage.ask("GET", "/v1/lanes")
    stage.recorder.mark("abandoned", lane="abandoned")
    stage.apply(tree, force="true")
    stage.wait(SPREADS_S)
    for old in held[:2]:
        requests = [old, stage.tasks.command(old["lane"], 100)]
        statuses = [
            o["status"] for o in outcomes(stage.pool.client.submit(stage.pool.urls[0], requests))
        ]
        what = f"{old['lane']} knows its old key, and takes no new one: {statuses}"
        stage.require("lanes", statuses == ["duplicate", "refused"], what)
    stage.store([stage.tasks.command("divided/child", 100) for _ in range(20)])
    stage.pool.kill(*stage.pool.peers)


@scenario(tree=NARROW_TREE)
def lane_spreads(stage: Stage) -> None:
    """A lane in use goes from 1 shard to 32, through a crash and a split. Its keys stay exact."""
    stage.begin()
    for shards, fault in ((2, None), (8, stage.pool.kill), (32, stage.pool.split)):
        if fault:
            fault(*stage.pick(1))
        stage.apply(with_settings(NARROW_TREE, "narrow", shards=shards))
        stage.wait(3)
        stage.send(list(stage.load.stored().values()))
        stage.pool.heal()
    stage.pool.kill(*stage.pool.peers)
    stage.pool.heal()
    stage.send(list(stage.load.stored().values()))
    stage.pool.await_rest()
    used = len(stage.pool.owners("narrow"))
    stage.require("lanes", used > 8, f"the lane uses its new shards: {used}")


@scenario(tree={"lanes": {f"group{number}": GROUP_OF_20 for number in range(50)}})
def thousand_lanes(stage: Stage) -> None:
    """Each of 1,000 lanes gets tasks, and a peer is killed."""
    stage.begin()
    stage.store([stage.tasks.synthetic(lane, 100) for lane in stage.lanes * 2])
    stage.pool.kill(*stage.pick(1))
    stage.wait(4)


def _limited(paused: bool) -> Json:
    return {"lanes": {"small": {"weight": 1, "max_waiting": MAX_WAITING, "paused": paused}}}


@scenario(tree=_limited(paused=True))
def lane_limit(stage: Stage) -> None:
    """A paused lane is sent four times its `max_waiting`, and is then let go."""
    stage.found()

    def send() -> list[Json]:
        requests = [stage.tasks.command("small", 10) for _ in range(10)]
        return outcomes(stage.load.send(stage.pool.client, stage.pick(1)[0].url, requests))

    replies = [outcome for _ in range(4 * MAX_WAITING // 10) for outcome in send()]
    full = any(reply.get("error", {}).get("code") == "lane_full" for reply in replies)
    stage.require("limit", full, "a full lane refuses with lane_full")
    waiting = len(stage.load.stored())
    stage.require("limit", waiting <= MAX_WAITING, f"{waiting} wait, of at most {MAX_WAITING}")
    stage.pool.client.call(stage.pool.urls[0], "PUT", "/v1/lanes", _limited(paused=False))
    wait_until(stage.load.is_settled, HEAL_S)
    again = any(reply["status"] == "accepted" for reply in send())
    stage.require("limit", again, "the emptied lane accepts tasks again")


@scenario(peers=4, tree={"lanes": {f"lane{number}": {"weight": 1} for number in range(300)}})
def busy_lanes(stage: Stage) -> None:
    """Short tasks of 300 lanes fill 32 slots, and the status must never count more."""
    stage.found()
    stage.store([stage.tasks.synthetic(lane, 50) for lane in stage.lanes * 20])
    for _ in range(10):
        for peer in stage.pool.peers:
            stage.pool.status(peer)
        stage.wait(0.5)
