"""Worker-only peers that come and go beside a few stable ones."""

from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

STABLE = 3
FIRST_TASK_S = 5
ACCEPT_S = 1
# Shorter than some of the tasks.
NOTICE_S = 3
REVOKED_S = 60


def _found(stage: Stage) -> tuple[list[Peer], list[Peer]]:
    """Founds the pool on the fewest stable peers, and keeps more work waiting than all can run."""
    stable, workers = stage.pool.peers[:STABLE], stage.pool.peers[STABLE:]
    for number, peer in enumerate(stage.pool.peers):
        peer.slots = 4
        peer.options = ["--zone", "abc"[number % 3]] + ["--worker-only"] * (peer in workers)
    stage.found(stable)
    stage.load.mix(stage.lanes)
    stage.load.keep_backlog("batch", 80, (500, 4000), commands=True)
    stage.wait(3)
    return stable, workers


def _rent(stage: Stage, worker: Peer) -> float:
    """Starts the worker, and returns how long it took to run a command."""
    since = now()
    worker.start()
    wait_until(lambda: stage.has_worked(worker, since), HEAL_S)
    return now() - since


def _require_prompt_acceptance(stage: Stage, stable: list[Peer], seconds: float) -> None:
    until, longest_s = now() + seconds, 0.0
    while now() < until:
        since = now()
        stage.store([stage.tasks.synthetic(lane, 10) for lane in stage.lanes], stable[0])
        longest_s = max(longest_s, now() - since)
        stage.wait(0.1)
    stage.limit("recovery", "the slowest acceptance took", longest_s, ACCEPT_S)


def _require_no_trace(stage: Stage, stable: list[Peer]) -> None:
    stage.pool.await_health(stable)
    listed = stage.pool.client.get(stable[0].url, "/v1/peers").reply.get("gone")
    named = stage.pool.status(stable[0]).get("unavailable")
    stage.require("workers", not listed and not named, f"gone workers are not in {listed}, {named}")


@scenario(peers=10)
def workers_vanish(stage: Stage) -> None:
    """Seven workers join, four by token. All go silent and lose their disks; new ones come."""
    stable, workers = _found(stage)
    stage.pool.hand_out_token("fleet", workers[::2])
    slowest_s = max(_rent(stage, worker) for worker in workers)
    stage.limit("workers", "a new worker's first command took", slowest_s, FIRST_TASK_S)
    stage.wait(5)
    stage.pool.split(*workers)
    stage.pool.destroy(*workers)
    _require_prompt_acceptance(stage, stable, 20)
    _require_no_trace(stage, stable)
    stage.pool.heal()
    stage.wait(5)


@scenario(peers=8)
def workers_split(stage: Stage) -> None:
    """Workers lose two of the three stable peers and stay; they lose all, freeze and rejoin."""
    stable, workers = _found(stage)
    stage.pool.heal()
    before = stage.pool.members(stable[0])
    far = [(worker, peer) for worker in workers for peer in stable[1:]]
    stage.pool.cut([*far, *((peer, worker) for worker, peer in far)])
    stage.wait(20)
    stayed = stage.pool.members(stable[0]).keys() == before.keys()
    stage.require("workers", stayed, "a worker that reaches one stable peer stays a member")
    stage.pool.heal()
    since = now()
    stage.pool.split(*workers)
    _require_prompt_acceptance(stage, stable, 20)
    stage.recorder.mark("cut-off", since=since, hosts=[worker.host for worker in workers])
    _require_no_trace(stage, stable)


@scenario(peers=7)
def workers_leave(stage: Stage) -> None:
    """Workers that are drained or get SIGTERM finish their tasks, and leave no trace."""
    stable, workers = _found(stage)
    stage.pool.heal()
    stage.recorder.mark("orderly")
    stage.wait(3)
    for worker in workers[:2]:
        stage.pool.drain(worker)
    for worker in workers[2:]:
        worker.terminate()
    for worker in workers:
        stage.pool.await_exit(worker)
    _require_no_trace(stage, stable)


@scenario(peers=5)
def workers_get_notice(stage: Stage) -> None:
    """A worker that is drained within a time is gone by then, and its long tasks move."""
    stable, workers = _found(stage)
    stage.pool.hand_out_token("fleet", workers[:1])
    stage.pool.heal()
    stage.wait(3)
    for worker in workers:
        stage.pool.drain(worker, within_s=NOTICE_S)
        since = now()
        stage.pool.await_exit(worker)
        stage.limit("recovery", "the worker was gone after", now() - since, NOTICE_S)
    _require_no_trace(stage, stable)


@scenario(peers=6)
def workers_join_by_token(stage: Stage) -> None:
    """Bound workers keep to their lane and outlast an outage. Revoked ones end with their tasks."""
    pool = stage.pool
    stable, (stolen, sibling, keyed) = _found(stage)
    pool.hand_out_token("fleet", [stolen, sibling], "--lane", "batch", "--slots", "4")
    pool.heal()
    risks = str(pool.status(stable[0]).get("risks"))
    named = keyed.host in risks and stolen.host not in risks
    stage.require("workers", named, f"the status names only the worker with the key: {risks}")
    for worker in stolen, keyed:
        paths = "/v1/status", "/metrics"
        codes = [pool.client.get(worker.url, path).status for path in paths]
        stage.require("workers", codes == [503, 200], f"{worker.host} serves no API: {codes}")
    stage.load.keep_backlog("web/ads", 40, (200, 1000), commands=True)

    pool.kill(*stable)
    stage.wait(5)
    since = now()
    pool.heal()
    worked = wait_until(lambda: all(stage.has_worked(w, since) for w in (stolen, sibling)), HEAL_S)
    stage.require("workers", worked, "they work again after an outage of the stable peers")

    for worker, words in (stolen, f"revoke-worker {stolen.host}"), (sibling, "revoke fleet"):
        worker.expect_refusal()
        stage.recorder.mark("kill", host=worker.host)
        since = now()
        pool.allot("token", *words.split())
        pool.await_exit(worker)
        stage.limit("workers", "a revoked worker had ended after", now() - since, REVOKED_S)
        stage.require(
            "workers", worker.exit_code() == 2, f"it exits with 2: {worker.said()[-300:]}"
        )
    audit = pool.allot("audit").stdout
    noted = "worker.revoke" in audit and "token.revoke" in audit
    stage.require("workers", noted, f"both are in the audit log: {audit}")
    stored, hosts = stage.load.stored(), (stolen.host, sibling.host)
    lanes = {stored[e.id]["lane"] for e in stage.tasks.effects() if e.host in hosts}
    stage.require("workers", lanes == {"batch"}, f"they ran only their token's lane: {lanes}")
    pool.hand_out_token("next", [stolen, sibling])
