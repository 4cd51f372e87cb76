"""Teams' tokens, and how far they reach."""

import random
from dataclasses import replace

from blackbox.checks.replies import REVOKE_S
from blackbox.client import Client
from blackbox.rig.pool import StuckError
from blackbox.scenarios.stage import TREE, Stage, scenario

REPORTS = [f"/v1/{name}" for name in ("results", "jobs", "status", "usage", "waits", "ledger")]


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
