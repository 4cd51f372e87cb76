"""In what order tasks start, and where."""

import itertools
from collections import Counter

from blackbox.record import Json
from blackbox.rig.peer import SLOTS
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import HOUR_MS
from blackbox.tree import with_settings

SERIAL_TREE = {"lanes": {"serial": {"weight": 1, "shards": 1, "cap": 1, "paused": True}}}
PAIR_TREE = {"lanes": {"plain": {"weight": 1}, "special": {"weight": 1}}}


@scenario(tree=SERIAL_TREE)
def priorities(stage: Stage) -> None:
    """A lane of one shard and one slot keeps its order, also when the whole pool restarts."""
    stage.found()
    for _ in range(30):
        priorities = [stage.rng.randint(-2, 2) for _ in range(4)]
        ids = stage.store([stage.tasks.synthetic("serial", 50, priority=p) for p in priorities])
    stage.require_cause(ids[0], "paused")
    stage.recorder.mark("ordered", lane="serial")
    stage.apply(with_settings(SERIAL_TREE, "serial", paused=False))
    stage.wait(2)
    stage.pool.kill(*stage.pool.peers)


@scenario(tree=PAIR_TREE)
def labels(stage: Stage) -> None:
    """Tasks wait for a busy label or for one that nobody has, and hold up no others."""
    *founders, latecomer = stage.pool.peers
    founders[0].options = ["--label", "gpu"]
    latecomer.options = ["--label", "rare"]
    stage.found(founders)
    make = stage.tasks.synthetic
    stage.load.keep_backlog("plain", 150, (300, 700))
    stage.wait(2)
    (rare,) = stage.store([make("special", 10, needs=["rare"])], founders[0])
    stage.finish(stage.store_promptly([make("special", 500, needs=["gpu"]) for _ in range(16)], 10))
    stage.require_cause(rare, "no_eligible_peer")
    job = f"{stage.tasks.prefix}crowd"
    stage.store([make("special", HOUR_MS, needs=["gpu"], job=job) for _ in range(10_000)])
    stage.wait(2)
    stage.finish(stage.store_promptly([make("special", 10) for _ in range(16)], 5))
    stage.ask("POST", "/v1/jobs/cancel", {"lane": "special", "job": job})
    latecomer.start()


@scenario(tree=PAIR_TREE)
def wide_tasks(stage: Stage) -> None:
    """Tasks that need a whole peer start on a pool full of small ones. One too wide just waits."""
    stage.found()
    make = stage.tasks.synthetic
    stage.load.keep_backlog("plain", 200, (300, 1000))
    stage.load.keep_backlog("special", 4, (300, 1000))
    (too_wide,) = stage.store([make("special", 10, slots=SLOTS + 1)])
    stage.wait(2)
    for _ in range(3):
        stage.finish(stage.store_promptly([make("special", 500, slots=SLOTS)], within_s=10))
    stage.require_cause(too_wide, "no_eligible_peer")
    stage.ask("POST", f"/v1/tasks/{too_wide}/cancel")
    stage.store([make("special", 500, slots=slots) for slots in range(2, SLOTS + 1)])
    stage.pool.kill(*stage.pick(1))
    stage.wait(3)


def _homes(stage: Stage, texts: list[str]) -> dict[str, str]:
    """Where each text's tasks run, when the pool has room. Nine in ten must agree."""
    seen: dict[str, Counter[str]] = {text: Counter() for text in texts}
    # No more at once than one peer has room for.
    for lane, some in itertools.product(stage.lanes * 5, (texts[:SLOTS], texts[SLOTS:])):
        ids = stage.store([stage.tasks.synthetic(lane, 10, near=text) for text in some])
        stage.finish(ids)
        for text, task in zip(some, stage.read(ids), strict=True):
            seen[text][task["result"]["host"]] += 1
    at_home = sum(max(hosts.values()) for hosts in seen.values())
    stage.require("near", at_home >= 9 * len(texts), f"each text keeps to a peer: {seen}")
    return {text: hosts.most_common(1)[0][0] for text, hosts in seen.items()}


@scenario(tree=PAIR_TREE)
def near(stage: Stage) -> None:
    """Tasks with one `near` keep to a peer. When a peer leaves, only its own texts move."""
    stage.found()
    stage.pool.await_rest()
    texts = [f"data set {number}" for number in range(2 * SLOTS)]
    before = _homes(stage, texts)
    stage.require("near", len(set(before.values())) >= 3, f"the texts spread: {before}")
    leaver = next(peer for peer in stage.pool.peers if peer.host == before[texts[0]])
    stage.pool.drain(leaver)
    stage.pool.await_exit(leaver)
    stage.pool.await_health(stage.pool.others(leaver))
    after = _homes(stage, texts)
    moved = [text for text in texts if before[text] not in (leaver.host, after[text])]
    stage.require("near", not moved, f"only the texts of {leaver.host} move: {moved}")
    crowd = [stage.tasks.synthetic("plain", 2000, near=texts[0]) for _ in range(3 * SLOTS)]
    stage.finish(stage.store_promptly(crowd, within_s=1))


@scenario(peers=3, tree=PAIR_TREE)
def due_nothing(stage: Stage) -> None:
    """A lane whose tasks fit no peer is due nothing, and holds nothing back from the other."""
    stage.found()
    misfits: list[Json] = [{"slots": 999}, {"needs": ["nothing"]}, {"memory_mb": 1 << 24}]
    ids = stage.store([stage.tasks.synthetic("special", 10, **misfit) for misfit in misfits * 10])
    stage.wait(5)
    stage.load.keep_backlog("plain", 100, (400, 1000))
    stage.hold_due({"plain": 3 * SLOTS}, for_s=10)
    for path, field, nothing in (("/v1/status", "due", 0), ("/v1/usage", "due_ms", [0])):
        lanes = stage.ask("GET", path).reply["lanes"]
        due = [lane[field] for lane in lanes if lane["lane"] == "special"]
        stage.require("due", due in ([], [nothing]), f"{path} has it due nothing: {due}")
    for id in ids:
        stage.ask("POST", f"/v1/tasks/{id}/cancel")
