"""What a task's outcome and charge owe to a peer that stalls or dies: as little as can be."""

from blackbox.rig.peer import SLOTS
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

ONE_LANE = {"lanes": {"batch": {"weight": 1}}}
# What a charge may add to a command's life by its own clock, for its start and exit.
OVERHEAD_S = 0.5
HELD_SLOTS = 4


@scenario()
def stalled_peer(stage: Stage) -> None:
    """`sleep 2` has a limit of 5 s, and its peer is stopped for 7 s. It succeeds, and pays 2 s."""
    stage.begin()
    worst_s = 0.0
    for _ in range(4):
        make = stage.tasks.command
        ids = stage.store([make("web/search", 2000, time_limit_ms=5000) for _ in range(12)])
        # These too end during the stall, but only after their limit.
        late = [make("web/search", 4000, time_limit_ms=2000) for _ in range(6)]
        stage.store([stage.foretell(request, "failed", exit_code=124) for request in late])
        stage.await_reports(ids[:1], "start")
        stage.host_of(ids[0]).pause()
        stage.wait(7)
        stage.pool.heal()
        stage.finish(ids)
        effects = stage.tasks.effects()
        for task in stage.read(ids):
            run = task["id"], task["result"]["attempt"]
            times = [effect.at for effect in effects if (effect.id, effect.attempt) == run]
            worst_s = max(worst_s, task["result"]["charged_ms"] / 1000 - max(times) + min(times))
    stage.limit("charge", "a charge exceeded the command's life by", worst_s, OVERHEAD_S)


@scenario(tree=ONE_LANE)
def at_most_once_losses(stage: Stage) -> None:
    """Peers die or stall amid short at-most-once commands, which have half of each one's slots."""
    stage.found()
    make, short_job = stage.tasks.command, stage.tasks.jobs[0]

    def lost() -> int:
        return sum(job["lost"] for job in stage.ask("GET", "/v1/jobs").reply["jobs"])

    counts: list[int] = []
    for number, fault in enumerate(("kill", "kill", "kill", "die", "pause", "kill")):
        job = f"{stage.tasks.prefix}long{number}"
        long = stage.store([make("batch", 600_000, job=job) for _ in range(5 * HELD_SLOTS)])
        stage.await_reports(long, "start")
        (victim,) = stage.pick(1)
        free = SLOTS - sum(stage.host_of(id) is victim for id in long)
        since = now()
        short = stage.store(
            [make("batch", 10, at_most_once=True, job=short_job) for _ in range(900)]
        )
        wait_until(lambda: stage.has_worked(victim, since), 5)  # noqa: B023
        victim.pause() if fault == "pause" else stage.pool.kill(victim)
        if fault != "kill":
            stage.pool.await_health(stage.pool.others(victim))
        stage.pool.heal()
        stage.finish(short)
        counts.append(lost() - sum(counts))
        what = f"a {fault} loses at most one for each of {free} slots: {counts[-1]}"
        stage.require("at most once", counts[-1] <= free, what)
        stage.ask("POST", "/v1/jobs/cancel", {"lane": "batch", "job": job})
        stage.finish(long)
    stage.require("checker", any(counts), "some fault hit a running task")
    stage.figure(f"{counts} lost")
