"""Backups of a running pool, and the audit log."""

import json
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from urllib.parse import urlencode

from blackbox.record import Json
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import wait_until

FINISHED = ("succeeded", "failed", "cancelled", "lost")


def _read(stage: Stage, peer: Peer, path: str, **query: str) -> Json:
    """Leaves no record, as the checks would take another history for this pool's."""
    client = replace(stage.pool.client, timeout_s=HEAL_S)
    replies: list[Json] = []

    def whole() -> bool:
        answer = client.exchange(peer.url, "GET", f"{path}?{urlencode(query)}")
        replies.append(answer.reply)
        return answer.status == 200 and not answer.reply.get("unreachable_shards")

    if not wait_until(whole, HEAL_S):
        raise StuckError(f"{peer.host} gave no whole answer to {path}: {replies[-1]}")
    return replies[-1]


def _tasks(stage: Stage, peer: Peer) -> dict[str, Json]:
    pages = [_read(stage, peer, "/v1/tasks", limit="1000")]
    while "next" in pages[-1]:
        pages.append(_read(stage, peer, "/v1/tasks", limit="1000", after=pages[-1]["next"]))
    return {task["id"]: task for page in pages for task in page["tasks"]}


def _at_rest(stage: Stage, peer: Peer) -> tuple[dict[str, Json], Json]:
    ended = wait_until(
        lambda: all(task["state"] in FINISHED for task in _tasks(stage, peer).values()), HEAL_S
    )
    stage.require("backup", ended, "every restored task gets a result")
    ledger = _read(stage, peer, "/v1/ledger")
    exact = ledger["minted_ms"] == ledger["spent_ms"] + ledger["held_ms"]
    solvent = all(holder["held_ms"] >= 0 for holder in ledger["holders"])
    stage.require("conservation", exact and solvent, f"the ledger balances: {ledger}")
    return _tasks(stage, peer), ledger


@scenario()
def live_backup(stage: Stage) -> None:
    """A peer dies during a backup under load. Three other machines restore it beside the pool."""
    stage.begin()
    pool, file = stage.pool, stage.folder / "pool.backup"
    for _ in range(10):
        inputs = [secrets.token_hex(50_000) for _ in range(5)]
        stage.store([stage.tasks.command("batch", 0, stdin=text) for text in inputs])
    before = _tasks(stage, pool.peers[0])
    with ThreadPoolExecutor() as side:
        saving = side.submit(pool.allot, "backup", str(file))
        while not saving.done() and not any(
            p.stat().st_size for p in stage.folder.glob("*.partial")
        ):
            time.sleep(0.005)
        pool.kill(*stage.pick(1))
        stage.require("backup", not saving.done(), "the peer died during the backup")
    stage.require("backup", saving.result().returncode == 0, f"it is saved: {saving.result()}")
    pool.heal()
    stage.load.senders.stop()
    wait_until(stage.load.is_settled, HEAL_S)
    # The restored commands would report to the same file.
    effects = stage.folder / "effects"
    reported = effects.read_text()

    copies = [pool.stranger() for _ in range(3)]
    for copy in copies:
        copy.join = [each.address for each in copies]
        copy.start()
    there = ("--url", copies[0].url, "--key", pool.key)
    whole, bad = file.read_bytes(), stage.folder / "bad.backup"
    place = whole.rindex(b"PK\x03\x04") - 30
    for content in (whole[:-1], whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :]):
        bad.write_bytes(content)
        tried = pool.allot("restore", str(bad), *there)
        stage.require("backup", "cut short or damaged" in tried.stderr, f"it is refused: {tried}")
    restored = pool.allot("restore", str(file), *there)
    stage.require("backup", restored.returncode == 0, f"it is restored: {restored}")
    stage.resume(copies[0], "restored from a backup")

    after, ledger = _at_rest(stage, copies[1])
    pool.kill(*copies)
    time.sleep(1)
    effects.write_text(reported)
    changed = [
        id
        for id, task in before.items()
        if after.get(id, {}).get("key") != task["key"]
        or ("result" in task and after[id].get("result") != task["result"])
    ]
    stage.require("durability", not changed, f"each earlier task is as it was: {changed[:5]}")
    charged_ms = sum(task["result"]["charged_ms"] for task in after.values())
    stage.require("conservation", ledger["spent_ms"] == charged_ms, "each task is charged once")
    stage.figure(f"{len(before)} tasks before the backup, {len(after)} restored")


@scenario(peers=7)
def shard_refilled(stage: Stage) -> None:
    """All four disks of a shard are lost while a job runs, and it is refilled from a backup."""
    pool, file = stage.pool, str(stage.folder / "pool.backup")
    pool.found(pool.peers)
    stage.recorder.mark("unrecorded", lane="batch")
    job = ("submit", "--lane", "batch", "--array", "1-300", "--job")
    command = ("--", "sh", "-c", 'sleep 2; echo "$ALLOT_ITEM"')
    pool.allot(*job, "before", *command)
    pool.allot("backup", file)
    pool.allot(*job, "since", *command)
    pool.await_rest()
    before = _tasks(stage, pool.peers[0])
    spent_ms = _read(stage, pool.peers[0], "/v1/ledger")["spent_ms"]
    lost = pool.replicas(min(pool.owners("batch")))
    shards = range(len(pool.status(lost[0])["shards"]))
    destroyed = [n for n in shards if set(pool.replicas(n)) <= set(lost)]
    pool.destroy(*lost)
    pool.start_serving(*lost)

    survivor = pool.others(*lost)[0]
    operator = ("--key", pool.key, "--url", survivor.url)
    pool.allot("recover", "--yes", *operator)
    wait_until(lambda: all(pool.is_in_touch(peer) for peer in pool.peers), HEAL_S)
    pool.allot("recover", "--all-shards", *operator)
    for shard in pool.status(survivor)["shards"]:
        if not shard["serving"] and shard["shard"] not in destroyed:
            stage.ask("POST", "/v1/recover", {"shard": shard["shard"], "confirm": True})
    refill = ("restore", file, "--shard", ",".join(map(str, destroyed)), *operator)
    asked = pool.allot(*refill)
    stage.require("backup", "Nothing was changed" in asked.stderr, f"it needs --yes: {asked}")
    done = pool.allot(*refill, "--yes")
    stage.require("backup", done.returncode == 0, f"it is refilled: {done}")
    stage.recorder.mark("refilled")
    stage.resume(survivor, "refilled from a backup")
    pool.heal()

    after, ledger = _at_rest(stage, survivor)
    stage.require("conservation", ledger["spent_ms"] >= spent_ms, "what was spent stays spent")
    jobs = {j["job"]: j["state"] for j in _read(stage, survivor, "/v1/jobs")["jobs"]}
    true = jobs == {"before": "succeeded", "since": "unknown"}
    stage.require("backup", true, f"only the later job has lost tasks: {jobs}")
    wrong = [
        id
        for id, task in before.items()
        if task["job"] == "before"
        and after.get(id, {}).get("result", {}).get("output", "").strip() != task["key"][7:]
    ]
    stage.require("durability", not wrong, f"each saved task printed its item once: {wrong[:5]}")
    stage.watch(only_lane="web/ads")
    stage.load.mix(["web/ads"])
    stage.wait(3)


@scenario()
def audit_log(stage: Stage) -> None:
    """Clients cancel and change things through a crash and a power cut. Each is entered once."""
    stage.begin()
    pool = stage.pool
    ann = stage.team("ann", "web")
    (id,) = stage.store([stage.tasks.synthetic("web/ads", 600_000)])
    ann.call(pool.urls[0], "POST", f"/v1/tasks/{id}/cancel")
    pool.allot("cordon", pool.peers[1].host, "--key", pool.key)
    pool.kill(pool.peers[2])
    pool.allot("uncordon", pool.peers[1].host)
    stage.wait(3)
    pool.kill(*pool.others(pool.peers[2]))
    pool.heal()
    stage.wait(3)
    stage.load.senders.stop()
    wait_until(stage.load.is_settled, HEAL_S)

    entries = [json.loads(line) for line in pool.allot("audit", "--json").stdout.splitlines()]
    changes = [(e["by"], e["action"]) for e in entries if e["action"] != "task.cancel"]
    expected = [
        ("(admin)", "token.create"),
        ("(operator)", "peer.cordon"),
        ("(admin)", "peer.uncordon"),
    ]
    stage.require("audit", changes == expected, f"each change is there once: {changes}")
    cancels = {e["subject"]: e["by"] for e in entries if e["action"] == "task.cancel"}
    cancelled = {i for i, t in _tasks(stage, pool.peers[0]).items() if t["state"] == "cancelled"}
    unnamed = cancelled - set(cancels)
    stage.require("audit", not unnamed and cancels.get(id) == "ann", f"no entry for {unnamed}")
    seen = ann.get(pool.urls[0], "/v1/audit").reply["entries"]
    own = [e for e in entries if e.get("lane", "").startswith("web")]
    stage.require("audit", seen == own, "a team sees exactly the entries of its lanes")
    stage.figure(f"{len(cancelled)} tasks cancelled, {len(entries)} entries")
