"""Long tasks on workers that fall silent for longer than the pool waits, and then come back."""

import time
from pathlib import Path

from blackbox.record import Json
from blackbox.rig.file_store import FolderStore
from blackbox.rig.sandbox import system
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import DEVICE_USER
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
# More than a result holds.
LINES = 50_000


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


@scenario(peers=4, tree=ONE_LANE)
def parked_tasks_keep_their_things(stage: Stage) -> None:
    """A worker with no freezer is cut off, and drained once back. GPUs, output and files stay."""
    for freezer in map(Path, ("/sys/fs/cgroup/unified", "/sys/fs/cgroup/freezer")):
        if freezer.is_mount():
            system("umount", "--lazy", str(freezer))
    stable, worker = stage.pool.peers[:STABLE], stage.pool.peers[STABLE]
    disks = stage.folder / "disks"
    store = FolderStore(disks)
    for peer in stage.pool.peers:
        peer.options = list(store.options)
    worker.slots = 4
    worker.options += ["--worker-only", "--device", "gpu=0,1,2"]
    stage.found(stable)
    stage.pool.heal()

    def user_of_a_gpu(job: str, work: str, state: str = "succeeded") -> Json:
        script = f'{DEVICE_USER}seq {LINES}; echo "$CUDA_VISIBLE_DEVICES" >gpu; {work}; seq {LINES}'
        request = stage.tasks.command("batch", 0, work=script, job=stage.tasks.prefix + job)
        request |= {"devices": {"gpu": 1}, "collect": ["gpu"], "kill_leftovers": True}
        return stage.foretell(request, state)

    cut_mark = stage.folder / "cut"
    ids = goes_on, ends_unheard, cancelled = stage.store(
        [
            user_of_a_gpu("goes-on", COUNTER),
            user_of_a_gpu("unheard", f"until [ -e {cut_mark} ]; do sleep 0.1; done"),
            user_of_a_gpu("cancelled", "sleep 3600", "cancelled"),
        ],
        stable[0],
    )
    stage.await_reports(ids, "start")
    time.sleep(WORTH_A_WAIT_S)
    stage.pool.split(worker)
    cut_mark.touch()

    def read(id: str) -> Json:
        return stage.pool.client.get(stable[0].url, f"/v1/tasks/{id}").reply

    parked = wait_until(lambda: all(read(id).get("cause") == "suspended" for id in ids), SILENCE_S)
    stage.require("why", parked, "every task waits for its peer")
    said = stage.pool.allot("why", goes_on).stdout
    stage.require("why", "fell silent" in said, f"allot why names the silence: {said}")
    said = stage.pool.allot("slurm", "squeue").stdout
    stage.require("why", "(NodeDown)" in said, f"squeue names the silence: {said}")
    said = stage.pool.allot("logs", goes_on).stderr
    stage.require("output", "fell silent" in said, f"allot logs says what is missing: {said}")
    stage.pool.client.call(stable[0].url, "POST", f"/v1/tasks/{cancelled}/cancel")
    stage.require("cancel", read(cancelled)["state"] == "cancelled", "a cancel ends it at once")
    later = stage.store([user_of_a_gpu(f"later{n}", "sleep 2") for n in range(3)], stable[0])
    stage.pool.heal()
    stage.finish(later)
    stage.require("recovery", read(goes_on)["state"] == "running", "the later ones ran beside it")
    stage.pool.drain(worker)
    stage.finish(ids)
    stage.pool.await_exit(worker)

    lines = "".join(f"{number + 1}\n" for number in range(LINES))
    gpus = {}
    for id in goes_on, ends_unheard, *later:
        task = read(id)
        once = task["state"] == "succeeded" and task["attempts"] == 1
        stage.require("one result", once, f"it succeeds at its first attempt: {task}")
        whole = stage.pool.allot("logs", id).stdout.startswith(2 * lines)
        stage.require("output", whole, f"the output of {id} is whole")
        stage.pool.allot("job", "get", task["job"], str(disks / id))
        gpus[id] = next((disks / id).rglob("gpu")).read_text()
    stage.require("devices", gpus.pop(goes_on) not in gpus.values(), f"its GPU is its own: {gpus}")


@scenario(peers=5, tree=ONE_LANE)
def ranks_outlast_a_cut(stage: Stage) -> None:
    """A task's two machines lose each other for 70 s, after which TCP waits another 35."""
    stable, (first, second) = stage.pool.peers[:STABLE], stage.pool.peers[STABLE:]
    store = FolderStore(stage.folder / "disks")
    for peer in stage.pool.peers:
        peer.options = store.options + ["--worker-only", "--label", "far"] * (peer not in stable)
    stage.found(stable)
    stage.pool.heal()
    ids = stage.store([stage.tasks.witness("batch", 75, machines=2, needs=["far"])])
    wait_until(lambda: all(stage.has_worked(each, 0) for each in (first, second)), SILENCE_S)
    stage.pool.cut([(first, second), (second, first)])
    time.sleep(70)
    stage.pool.heal()
    stage.finish(ids, 90)
