"""The manual's procedures for operators and teams, followed step by step."""

import json
import time
from dataclasses import replace
from pathlib import Path

from blackbox.checks.replies import REVOKE_S
from blackbox.rig import disk
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import wait_until

# A peer notices a changed key file within this time.
KEY_NOTICE_S = 3
TOKEN_LIFE_S = 5


@scenario()
def key_replaced(stage: Stage) -> None:
    """The pool key is replaced under load, with a restart at each step. The old one then fails."""
    stage.pool.leave_loopback()
    stage.begin()
    pool, old, new = stage.pool, stage.folder / "old.key", stage.folder / "new.key"
    old.touch(0o600)
    old.write_text(Path(pool.key).read_text())
    pool.allot("keygen", str(new))
    for keys in ((old, new), (new, old), (new,)):
        Path(pool.key).write_text("".join(key.read_text() for key in keys))
        if keys[0] is old and pool.client.tls:
            pool.client.tls.load_verify_locations(
                cadata=pool.allot("cert", "--key", pool.key).stdout
            )
        time.sleep(KEY_NOTICE_S)
        agreed = pool.allot("keys", "--key", pool.key)
        stage.require("keys", agreed.returncode == 0, f"every peer has the new file: {agreed}")
        pool.kill(*stage.pick(1))
        pool.heal()
    for key, code in ((old, 1), (new, 0)):
        done = pool.allot("token", "list", "--key", str(key))
        stage.require("keys", done.returncode == code, f"{key.name} gives {code}: {done}")


@scenario(peers=3)
def backup_restored(stage: Stage) -> None:
    """All data folders are copied, work goes on, and the copies are put back and refounded."""
    pool = stage.pool
    pool.found(pool.peers)
    stage.recorder.mark("unrecorded", lane="batch")

    def run(job: str) -> None:
        array = ("--job", job, "--array", "1-50", "--wait")
        pool.allot("submit", "--lane", "batch", *array, "--", "echo", "{}")

    run("before")
    pool.kill(*pool.peers)
    for peer in pool.peers:
        disk.back_up(peer)
    pool.heal()
    run("after")
    pool.kill(*pool.peers)
    for peer in pool.peers:
        disk.copy_back(peer)
    pool.start_serving(*pool.peers)
    stage.require_log("backup", pool.peers, "allot folder refound")
    stage.require("backup", not any(map(pool.is_in_touch, pool.peers)), "the copies wait")
    pool.kill(*pool.peers)
    pool.allot("folder", "refound", *(str(peer.data) for peer in pool.peers))
    pool.start_serving(*pool.peers)
    stage.resume(pool.peers[0], "refounded")
    pool.heal()
    jobs = {job["job"]: job["succeeded"] for job in stage.ask("GET", "/v1/jobs").reply["jobs"]}
    stage.require("backup", jobs == {"before": 50}, f"the pool is as it was then: {jobs}")
    printed = pool.allot("job", "logs", "before").stdout
    in_order = printed.split() == [str(item) for item in range(1, 51)]
    stage.require("backup", in_order, f"the job's output is there, in order: {printed}")
    stage.watch()
    stage.load.mix(["web/ads"])
    stage.wait(3)


@scenario(peers=3)
def token_kinds(stage: Stage) -> None:
    """A token only reads, one expires, and the admin's is replaced. Each peer knows it."""
    pool = stage.pool
    pool.found(pool.peers)
    old_admin = pool.client.named("old-admin")
    token = pool.allot("token", "replace-admin", "--key", pool.key).stdout.strip()
    pool.client = replace(pool.client, token=token)
    time.sleep(REVOKE_S)
    stage.watch()
    (id,) = stage.store([stage.tasks.command("batch", 15_000)])
    reader = stage.team("reader", "batch", read_only=True)
    guest = stage.team("guest", "batch", expires_in=f"{TOKEN_LIFE_S}s")
    path = f"/v1/tasks/{id}"
    works = wait_until(lambda: guest.get(pool.urls[0], path).status == 200, REVOKE_S)
    stage.require("tokens", works, "a token works until it expires")
    time.sleep(TOKEN_LIFE_S)
    for url in pool.urls:
        for call, status in (
            (reader.get(url, path), 200),
            (reader.call(url, "POST", f"{path}/cancel"), 403),
            (reader.submit(url, [stage.tasks.command("batch", 0)]), 403),
            (guest.get(url, path), 401),
            (old_admin.get(url, path), 401),
        ):
            stage.require("tokens", call.status == status, f"{call.actor} gets {status}: {call}")


@scenario(peers=3)
def failed_task_history(stage: Stage) -> None:
    """A task fails three times. It shows who sent it and each end, and keeps its password."""
    stage.found()
    stage.load.mix(["web/ads"])
    stage.recorder.mark("unrecorded", lane="batch")
    script = '[ "$DB_PASSWORD" = "$(echo terces | rev)-1" ] && exit $((10 + ALLOT_ATTEMPT))'
    options = ("--job", "broken", "--array", "1", "--retries", "2", "--wait")
    password = ("--env", "DB_PASSWORD=secret-1")
    stage.pool.allot("submit", "--lane", "batch", *options, *password, "--", "sh", "-c", script)
    stage.pool.kill(*stage.pool.peers)
    stage.pool.heal()
    stage.pool.allot("job", "rerun", "broken", "--wait")
    for job in ("broken", "broken.rerun-1"):
        (listed,) = stage.ask("GET", "/v1/tasks", job=job).reply["tasks"]
        (task,) = stage.read([listed["id"]])
        ends = [(a["exit_code"], "host" in a) for a in (*task["earlier_attempts"], task["result"])]
        whole = ends == [(11, True), (12, True), (13, True)] and task["submitter"] == "(admin)"
        stage.require("history", whole, f"each attempt had the password, and is shown: {task}")
        hidden = "secret-1" not in json.dumps([listed, task])
        stage.require("secrets", hidden, f"the password is sealed: {task}")
