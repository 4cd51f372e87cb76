"""Pools and shards that wait for disks, and the operator who forces them on."""

import re
import time

from blackbox.checks.durability import NOTICE_S
from blackbox.checks.recovery import RETURN_S
from blackbox.client import outcomes
from blackbox.rig import disk
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.scenarios.stage import TREE, Stage, scenario
from blackbox.timing import now, wait_until

STRUCK_TREE = {"lanes": {"struck": {"weight": 3}, "spared": {"weight": 1}}}
STRANDED = 150
NEWCOMERS_SLOTS = 1000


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
    wait_until(lambda: stage.pool.is_in_touch(survivor), 20)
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
    wait_until(lambda: stage.pool.is_in_touch(survivors[0]), HEAL_S)
    stage.wait(8)
    _force_shards(stage, survivors[0])
    stage.pool.await_health(survivors)


@scenario(peers=10, tree=STRUCK_TREE)
def shard_lost(stage: Stage) -> None:
    """A busy shard loses all its replicas for 90 s. The others must spend more than they held."""
    *founders, newcomer = stage.pool.peers
    stage.found(founders)
    stage.pool.await_rest()
    ids = stage.store([stage.tasks.command(lane, 4000) for lane in stage.lanes * STRANDED])
    stage.wait(5)
    victims = stage.pool.replicas(stage.rng.choice(sorted(stage.pool.owners("struck"))))
    survivor = stage.pool.others(newcomer, *victims)[0]
    stage.pool.kill(*victims)
    killed = now()
    # Only a pool this large spends all that was minted within the minute.
    newcomer.slots = NEWCOMERS_SLOTS
    newcomer.start()
    stage.wait(NOTICE_S)
    _require_others_serve(stage, survivor)
    for lane in stage.lanes:
        stage.load.keep_backlog(lane, 2 * NEWCOMERS_SLOTS, (3000, 6000))
    time.sleep(killed + RETURN_S - now())
    slots = sum(peer.slots for peer in stage.pool.others(*victims))
    stage.hold_due({"struck": 0.75 * slots, "spared": 0.25 * slots}, after_s=0)
    _require_stranded_named(stage, survivor, ids)
    stage.ask("GET", "/v1/ledger")
    stage.recorder.mark("frozen", since=killed)


def _require_others_serve(stage: Stage, survivor: Peer) -> None:
    client = stage.pool.client
    keyed = stage.load.send(
        client, survivor.url, [stage.tasks.synthetic("struck", 10) for _ in range(60)]
    )
    statuses = {outcome["status"] for outcome in outcomes(keyed)}
    what = f"keys of the lost shard are refused at once, and others accepted: {statuses}"
    stage.require("shard waits", statuses == {"accepted", "refused"}, what)
    # No peer fits these, so they are charged nothing that the record could not account for.
    task = {"lane": "struck", "sleep_ms": 10, "needs": ["nothing"]}
    keyless = client.submit(survivor.url, [task] * 60)
    what = f"tasks without a key go to the other shards: {keyless.reply.get('error')}"
    stage.require("shard waits", keyless.status == 200, what)
    # A job's record lies on one shard, by its name.
    jobs = [client.submit(survivor.url, [task | {"job": f"job-{n}"}] * 8) for n in range(40)]
    fates = {frozenset(outcome["status"] for outcome in outcomes(job)) for job in jobs}
    what = f"jobs of the lost shard are refused whole, and others accepted whole: {fates}"
    stage.require("shard waits", fates == {frozenset({"accepted"}), frozenset({"refused"})}, what)


def _require_stranded_named(stage: Stage, survivor: Peer, ids: list[str]) -> None:
    said = " ".join(stage.pool.status(survivor)["waiting_for"])
    stage.require("operator", "shard" in said.lower(), f"the status names the shard: {said}")
    stranded = sorted(stage.load.unfinished().intersection(ids))
    stage.require("checker", bool(stranded), "some tasks wait on the lost shard")
    for id in stranded[:1]:
        cause = stage.pool.client.get(survivor.url, f"/v1/tasks/{id}/why").reply
        stage.require("why", cause.get("cause") == "shard_unreachable", f"task {id}: {cause}")
        stage.pool.client.get(survivor.url, f"/v1/tasks/{id}")


def _force_shards(stage: Stage, survivor: Peer) -> None:
    """Waits first, as an operator would, until no more shards come back by themselves."""

    def down() -> list[int]:
        return [s["shard"] for s in stage.pool.status(survivor)["shards"] if not s["serving"]]

    def settled() -> bool:
        before = down()
        stage.wait(5)
        return down() == before

    wait_until(settled, HEAL_S)
    status, stuck = stage.pool.status(survivor), down()
    if stuck:
        said = " ".join(status["waiting_for"])
        stage.require(
            "operator", "shard" in said.lower(), f"the status names the shards that wait: {said}"
        )
        _require_warning(stage, "recover", "--url", survivor.url, "--shard", str(stuck[0]))
    for shard in stuck:
        body = {"shard": shard, "confirm": True}
        stage.pool.client.call(survivor.url, "POST", "/v1/recover", body)
    wait_until(lambda: not down(), HEAL_S)
    if stuck or "allot resume" in str(status["waiting_for"]):
        stage.resume(survivor, "recovered by force")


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


@scenario()
def outage_reports(stage: Stage) -> None:
    """One peer dies, and later three. Every report names them, and calls lost figures unknown."""
    stage.begin()
    pool, victims = stage.pool, stage.pick(3)
    asked = pool.others(*victims)[0]

    def require_states(peers: list[Peer], state: str) -> None:
        seen: dict[str, str] = {}

        def shown() -> bool:
            reply = pool.client.get(asked.url, "/v1/peers").reply
            listed = (*reply.get("gone", []), *reply.get("peers", []))
            seen.update({member["host"]: member["state"] for member in listed})
            return seen == {peer.host: state if peer in peers else "up" for peer in pool.peers}

        stage.require("reports", wait_until(shown, 30), f"{len(peers)} are {state}: {seen}")
        said = pool.allot("status", "--url", asked.url).stdout
        named = all(re.search(f"^{state} .*{peer.host}", said, re.M) for peer in peers)
        stage.require("reports", named, f"allot status names those that are {state}: {said}")

    pool.kill(victims[0])
    require_states(victims[:1], "dead")
    pool.heal()
    pool.kill(*victims)
    require_states(victims, "unreachable")
    for command, row in (("status", "backlog"), ("ledger", "spent"), ("usage", "batch")):
        said = pool.allot(command, "--url", asked.url, "--patience", "3s").stdout
        unknown = re.search(f"^{row} .*unknown", said, re.M)
        stage.require("reports", bool(unknown), f"allot {command} has {row} as unknown: {said}")
