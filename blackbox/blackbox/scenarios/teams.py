"""Teams' tokens and commands, and how far they reach."""

import random
from pathlib import Path

from blackbox.checks.replies import REVOKE_S
from blackbox.client import Client
from blackbox.record import Json
from blackbox.scenarios.stage import TREE, Stage, scenario

REPORTS = [f"/v1/{name}" for name in ("results", "jobs", "status", "usage", "waits", "ledger")]
OWN_ACCOUNTS: Json = {
    "lanes": {
        "first": {"weight": 1},
        "second": {"weight": 1},
        "named": {"weight": 1, "account": "daemon"},
        "unknown": {"weight": 1, "account": "bin"},
    }
}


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
    team, revoked = stage.team("team", "web"), stage.team("team-revoked", "web")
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


def _shared_storage(stage: Stage) -> Path:
    folder = stage.folder / "shared"
    folder.mkdir()
    folder.chmod(0o1777)
    return folder


def _pry(stage: Stage, lane: str, file: Path) -> None:
    """Each prints only if it gets where it should not. There are enough to reach every peer."""
    work = (
        f"{{ cat {file}; echo x >>{file} && echo wrote; rm {file} && echo removed; }} 2>/dev/null"
    )
    stage.finish(stage.store([stage.tasks.command(lane, 500, work=work) for _ in range(24)]))


@scenario(peers=3, tree=OWN_ACCOUNTS)
def teams_apart(stage: Stage) -> None:
    """With no set-up, a lane's file is its own on every peer, also after a restart."""
    for peer in stage.pool.peers:
        peer.options = ["--allow-account", "daemon"]
    stage.found()
    make, foretell = stage.tasks.command, stage.foretell
    file = _shared_storage(stage) / "file"
    stage.finish(stage.store([make("first", 0, work=f"echo secret >{file}")]))
    for restarted in ([], stage.pool.peers):
        stage.pool.kill(*restarted)
        stage.pool.heal()
        for lane in ("second", "named"):
            _pry(stage, lane, file)
        own = [make("first", 500, work=f"cat {file}") for _ in range(24)]
        stage.finish(stage.store([foretell(r, "succeeded", output="^secret\n") for r in own]))
    named = foretell(make("named", 0, work="id -un"), "succeeded", output="^daemon\n")
    _, unwelcome = stage.store([named, make("unknown", 0)])
    stage.require_cause(unwelcome, "no_eligible_peer")
    stage.ask("POST", f"/v1/tasks/{unwelcome}/cancel")


@scenario(peers=3, tree={"lanes": {"etl": {"weight": 1}, "kept": {"weight": 1}}})
def lane_reborn(stage: Stage) -> None:
    """A lane is removed, and its name given to another team, which must inherit nothing."""
    stage.found(only_lane="kept")
    stage.recorder.mark("unrecorded", lane="etl")
    stage.finish(stage.store([stage.tasks.command("kept", 0)]))
    old_team, file = stage.team("team-old", "etl"), _shared_storage(stage) / "file"
    submit = ("submit", "--lane", "etl", "--key", "same")
    write = ("--", "sh", "-c", f"echo secret | tee {file}")
    id = stage.pool.allot(*submit, *write).stdout.strip()
    stage.ask("GET", f"/v1/tasks/{id}", wait="30s")
    without = {"lanes": {"kept": {"weight": 1}}}
    slip = stage.ask("PUT", "/v1/lanes", without)
    named = slip.status == 409 and "team-old" in slip.reply["error"]["message"]
    stage.require("lanes", named, f"without force it is refused, naming the token: {slip.reply}")
    stage.apply(without, force="true")
    stage.apply({"lanes": {"etl": {"weight": 1}, "kept": {"weight": 1}}})
    new_team = stage.team("team-new", "etl")
    for restarted in ([], stage.pool.peers):
        stage.pool.kill(*restarted)
        stage.pool.heal()
        stage.wait(REVOKE_S)
        for url in stage.pool.urls:
            for call, statuses in (
                (old_team.get(url, "/v1/results"), {401}),
                (new_team.get(url, f"/v1/tasks/{id}"), {403, 404}),
                (new_team.get(url, f"/v1/tasks/{id}/output"), {403, 404}),
            ):
                stage.require("tokens", call.status in statuses, f"it gets {statuses}: {call}")
            results = new_team.get(url, "/v1/results").reply
            stage.require("tokens", results["tasks"] == [], f"its feed is empty: {results}")
    pried = stage.pool.allot(*submit, "--wait", "--", "cat", str(file))
    denied = not pried.stdout and "denied" in pried.stderr
    stage.require("teams", denied, f"the key is free, and the old lane's file closed: {pried}")
