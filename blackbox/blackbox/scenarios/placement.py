"""In what order tasks start, and where."""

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
