"""Long tasks on workers that fall silent for longer than the pool waits, and then come back."""

import time

from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

ONE_LANE = {"lanes": {"batch": {"weight": 1}}}
STABLE = 3
WORTH_A_WAIT_S = 62
SILENCE_S = 25
WORK_S = 90
# Its shell counts, so no other process could finish in its place.
COUNTER = f'i=0; while [ "$i" -lt {WORK_S} ]; do sleep 1; i=$((i + 1)); done'
# A run is frozen some seconds into the silence, and what it does until then is charged.
CHARGE_SLACK_S = 5


@scenario(peers=5, tree=ONE_LANE)
def long_tasks_outlast_silence(stage: Stage) -> None:
    """One worker is cut off for 25 s, and one stopped. Their long commands go on, and pay once."""
    stable, (cut, stopped) = stage.pool.peers[:STABLE], stage.pool.peers[STABLE:]
    for worker in cut, stopped:
        worker.slots = 4
        worker.options = ["--worker-only", "--label", "far"]
    stage.found(stable)
    stage.pool.heal()
    requests = [
        stage.tasks.command("batch", 0, work=COUNTER, needs=["far"], at_most_once=number % 2 == 0)
        for number in range(8)
    ]
    ids = stage.store(requests, stable[0])
    stage.await_reports(ids, "start")
    stage.require("checker", {stage.host_of(id) for id in ids} == {cut, stopped}, "both have tasks")
    time.sleep(WORTH_A_WAIT_S)

    since = now()
    stage.pool.split(cut)
    stopped.pause()

    def causes() -> set[str | None]:
        client, url = stage.pool.client, stable[0].url
        return {client.get(url, f"/v1/tasks/{id}").reply.get("cause") for id in ids}

    parked = wait_until(lambda: causes() == {"suspended"}, SILENCE_S)
    stage.require("why", parked, f"every task waits for its peer: {causes()}")
    stage.require("recovery", len(stage.pool.members(stable[0])) == STABLE, "both are removed")
    time.sleep(max(0, since + SILENCE_S - now()))
    healed = now()
    stage.pool.heal()
    wait_until(lambda: causes() == {None}, SILENCE_S)
    stage.limit("recovery", "all were adopted after", now() - healed, 15)

    stage.finish(ids)
    for task in stage.read(ids):
        phases = [effect.phase for effect in stage.tasks.effects() if effect.id == task["id"]]
        once = task["state"] == "succeeded" and task["attempts"] == 1 and phases == ["start", "end"]
        stage.require("one result", once, f"it reported {phases}, and is {task}")
        off_s = abs(task["result"]["charged_ms"] / 1000 - WORK_S)
        stage.require("charge", off_s <= CHARGE_SLACK_S, f"it pays for {WORK_S} s: {task}")
