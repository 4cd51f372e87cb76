"""A pool of an earlier release, named by --previous, that restarts on this one."""

import base64

from blackbox.record import Json
from blackbox.scenarios.stage import TREE, Stage, scenario
from blackbox.timing import wait_until
from blackbox.tree import with_settings

HELD_TREE = {"lanes": TREE["lanes"] | {"held": {"weight": 1, "paused": True}}}


@scenario(by_default=False)
def upgrade(stage: Stage) -> None:
    """With --previous: one peer is upgraded, and joins or is told why not. Then all the others."""
    stage.begin()
    stage.load.keep_backlog("batch", 80, (100, 2500), commands=True)
    stage.store([stage.tasks.any(lane, stage.rng) for lane in stage.lanes * 100])
    first, *rest = stage.pick(5)
    stage.pool.kill(first)
    first.start()
    if not wait_until(lambda: stage.pool.is_in_touch(first), 10):
        stage.require_log("versions", [first], "turned away.*version")
        stage.require_log("versions", rest, "turned away.*version")
    stage.pool.kill(*rest)
    stage.pool.heal()
    stage.wait(4)


def _implied(job: Json) -> Json:
    """Earlier releases lack these fields, which must be true of their jobs."""
    ended = "failed" if job["failed"] + job["cancelled"] + job["lost"] else "succeeded"
    state = "unfinished" if job["waiting"] + job["running"] else ended
    counts = dict.fromkeys(("suspended", "slowed", "missing", "skipped", "held"), 0)
    return counts | {"open_parts": [], "state": state}


def _lasting(job: Json) -> Json:
    """An upgrade may give a job its id, and drops a field that 0.6.0 had."""
    return {name: value for name, value in job.items() if name not in ("id", "missing_lanes")}


def _books(stage: Stage, printed: str) -> Json:
    """What must read the same before and after. Nothing runs under `web` in between."""
    usage = stage.ask("GET", "/v1/usage").reply["lanes"]
    output = stage.ask("GET", f"/v1/tasks/{printed}/output").reply
    jobs = [stage.ask("GET", "/v1/jobs", lane=lane).reply for lane in ("web", "held")]
    return {
        # 0.9.0 leaves out the default retention.
        "lanes": {"retention": "7d"} | stage.ask("GET", "/v1/lanes").reply,
        "tokens": stage.ask("GET", "/v1/tokens").reply,
        "jobs": [_implied(job) | _lasting(job) for reply in jobs for job in reply["jobs"]],
        "usage": {u["lane"]: sum(u["received_ms"]) for u in usage if u["lane"].startswith("web")},
        "spent": stage.ask("GET", "/v1/ledger").reply["lanes"]["web"],
        "output": base64.b64decode(output.get("bytes", "")).decode(),
    }


@scenario(tree=HELD_TREE, by_default=False)
def upgrade_stopped(stage: Stage) -> None:
    """With --previous: all peers stop, with tasks in every state, and start on this release."""
    stage.found()
    make, job = stage.tasks.command, stage.tasks.jobs[0]
    team, revoked = stage.team("team", "web"), stage.team("team-revoked", "web")
    stage.ask("DELETE", "/v1/tokens/team-revoked")
    printer = stage.foretell(make("web/ads", 0, work="seq 5000"), "succeeded", output="\n5000\n")
    done = [printer, *(stage.tasks.any(lane, stage.rng) for lane in ["web/ads", "web/search"] * 60)]
    done += [make("web/ads", 10, 3, retries=1, job=job) for _ in range(5)]
    printed, *others = stage.store(done)
    stage.finish([printed, *others])
    given = make("held", 0, work="cat; pwd", stdin="in\n", cwd="/usr", time_limit_ms=9000, slots=2)
    held = [make("held", 10, job=job, priority=number % 3) for number in range(200)]
    held += [stage.foretell(given, "succeeded", output="^in\n/usr\n")]
    stage.ask("POST", f"/v1/tasks/{stage.store(held)[0]}/cancel")
    running = [
        make(lane, 20_000, at_most_once=lane == "capped") for lane in ["batch", "capped"] * 8
    ]
    stage.await_reports(stage.store(running), "start")
    stage.load.keep_backlog("batch", 80, (100, 2500), commands=True)
    stage.wait(3)
    before = _books(stage, printed)
    stage.pool.kill(*stage.pool.peers)
    stage.pool.heal()
    for name, after in _books(stage, printed).items():
        stage.require("upgrade", after == before[name], f"{name}: {before[name]} is now {after}")
    for client, status in ((team, 200), (revoked, 401)):
        call = client.get(stage.pool.urls[0], f"/v1/tasks/{printed}")
        stage.require("upgrade", call.status == status, f"{client.actor} gets {status}: {call}")
    stage.store(done + held)
    stage.apply(with_settings(HELD_TREE, "held", paused=False))
    stage.load.mix(stage.lanes)
    stage.wait(4)
    stage.pool.kill(*stage.pool.peers)
