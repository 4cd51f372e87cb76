"""What teams are given to work with: tokens, jobs, and limits on their backlog."""

import random
from dataclasses import replace

from blackbox.checks.replies import REVOKE_S
from blackbox.client import Client, outcomes
from blackbox.load import wait_until
from blackbox.record import Json
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.scenarios.stage import TREE, Stage, scenario

REPORTS = [f"/v1/{name}" for name in ("results", "jobs", "status", "usage", "waits", "ledger")]
MAX_WAITING = 50


def _team(stage: Stage, name: str) -> Client:
    admin = stage.pool.client
    made = admin.call(stage.pool.urls[0], "POST", "/v1/tokens", {"name": name, "lane": "web"})
    if made.status != 200:
        raise StuckError(f"a healthy pool made no token: {made.reply}")
    return replace(admin, token=made.reply["token"], actor=name)


def _check_reach(stage: Stage, team: Client, revoked: Client, foreign_id: str) -> None:
    for url in stage.pool.urls:
        own, foreign = (stage.tasks.command(lane, 10) for lane in ("web/ads", "batch"))
        mixed = [stage.tasks.command("web/ads", 10), foreign]
        token = {"name": "more", "lane": "batch"}
        for call, statuses in (
            (stage.load.send(team, url, [own]), {200, 503}),
            (stage.load.send(team, url, mixed), {403}),
            (team.get(url, f"/v1/tasks/{foreign_id}"), {403, 404}),
            (team.get(url, f"/v1/tasks/{foreign_id}/output"), {403, 404}),
            (team.call(url, "POST", f"/v1/tasks/{foreign_id}/cancel"), {403, 404}),
            (team.get(url, f"/v1/tasks/{foreign_id}/why"), {403, 404}),
            (stage.load.send(team, url, [stage.tasks.command("webcam", 10)]), {403}),
            (team.get(url, "/v1/results", lane="batch"), {403}),
            (team.get(url, "/v1/jobs", lane="batch"), {403}),
            (team.call(url, "POST", "/v1/jobs/cancel", {"lane": "batch", "job": "any"}), {403}),
            (team.get(url, "/v1/tokens"), {403}),
            (team.call(url, "DELETE", "/v1/tokens/team"), {403}),
            (team.call(url, "POST", "/v1/recover", {}), {403}),
            (team.get(url, "/metrics"), {403}),
            (team.call(url, "PUT", "/v1/lanes", {"lanes": {"web": {"weight": 1}}}), {403}),
            (team.call(url, "POST", "/v1/tokens", token), {403}),
            (team.call(url, "POST", "/v1/drain"), {403}),
            (stage.load.send(revoked, url, [stage.tasks.command("web/ads", 10)]), {401}),
        ):
            what = f"{call.actor}: {call.method} {url}{call.path} gets {statuses}: {call.status}"
            stage.require("tokens", call.status in statuses, what)
        for report in REPORTS:
            team.get(url, report)


def _keep_using(stage: Stage, team: Client) -> None:
    def use(_: Client, rng: random.Random) -> None:
        url = rng.choice(stage.pool.urls)
        stage.load.send(team, url, [stage.tasks.any(rng.choice(stage.lanes), rng)])
        team.get(url, rng.choice(REPORTS))

    stage.load.senders.add(team.actor, 0.1, use)


def _check_hashed(stage: Stage, client: Client) -> None:
    for peer in stage.pool.peers:
        files = [peer.log, *(peer.data / "state").iterdir(), *(peer.data / "store").glob("*")]
        plain = [file.name for file in files if client.token.encode() in file.read_bytes()]
        stage.require("tokens", not plain, f"{peer.host} keeps no token in the clear: {plain}")


@scenario(tree={"lanes": TREE["lanes"] | {"webcam": {"weight": 1}}})
def team_tokens(stage: Stage) -> None:
    """Two teams' tokens are used through a crash, a revocation and a restart of the pool."""
    stage.begin()
    team, revoked = _team(stage, "team"), _team(stage, "team-revoked")
    for client in (team, revoked):
        _keep_using(stage, client)
    stage.wait(2)
    # This peer misses the revocation.
    stage.pool.kill(*stage.pick(1))
    stage.ask("DELETE", "/v1/tokens/team-revoked")
    stage.wait(REVOKE_S)
    stage.pool.heal()
    (foreign_id,) = stage.store([stage.tasks.command("batch", 10)])
    _check_reach(stage, team, revoked, foreign_id)
    stage.pool.kill(*stage.pool.peers)
    for client in (team, stage.pool.client):
        _check_hashed(stage, client)
    stage.pool.heal()
    _check_reach(stage, team, revoked, foreign_id)


@scenario()
def jobs(stage: Stage) -> None:
    """A job of hour-long tasks is cancelled as a peer dies. A second job must be left alone."""
    stage.begin()
    doomed, spared = (f"{stage.tasks.prefix}{name}" for name in ("doomed", "spared"))
    requests = [stage.tasks.command("batch", 3_600_000, job=doomed) for _ in range(200)]
    requests += [stage.tasks.synthetic("batch", 50, job=spared) for _ in range(100)]
    stage.send(requests)
    stage.wait(2)
    wait_until(stage.load.is_sure, HEAL_S)
    (victim,) = stage.pick(1)
    stage.pool.kill(victim)
    url, body = stage.pool.others(victim)[0].url, {"lane": "batch", "job": doomed}
    cancelled = wait_until(
        lambda: stage.pool.client.call(url, "POST", "/v1/jobs/cancel", body).status == 200, HEAL_S
    )
    stage.require("jobs", cancelled, "the job can be cancelled")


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
