"""Devices, earlier jobs, job limits and cordons, while peers are killed, stopped and cut off."""

import time

from blackbox.checks.lanes import SPREADS_S
from blackbox.record import Json
from blackbox.rig.peer import Peer
from blackbox.scenarios.loans import PAIR, PEER_SLOTS, borrow, found
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import DEVICE_USER
from blackbox.timing import now, wait_until

TRIO = {"lanes": PAIR["lanes"] | {"plain": {"weight": 1}}}
ONE_GPU = {"devices": {"gpu": 1}}


def _upset(stage: Stage, victims: list[Peer]) -> None:
    """A kill with a quick restart, a short stall, a split until removal, and a kill of all."""
    killed, stalled, cut_off = (stage.rng.choice(victims) for _ in range(3))
    stage.pool.kill(killed)
    stage.pool.heal()
    stage.wait(2)
    stalled.pause()
    stage.wait(6)
    stage.pool.heal()
    stage.wait(2)
    stage.pool.split(cut_off)
    stage.pool.await_health(stage.pool.others(cut_off))
    stage.wait(3)
    stage.pool.heal()
    stage.wait(2)
    stage.pool.kill(*stage.pool.peers)
    stage.pool.heal()


def _call_back_gpus(stage: Stage, gpus: int, wish: Json) -> None:
    """The borrower holds every GPU, and a third lane the rest. Both teams then want more GPUs."""

    def user(lane: str, sleep_ms: int) -> Json:
        return stage.tasks.command(lane, sleep_ms, work=DEVICE_USER, **wish)

    slots = found(stage)
    holders = borrow(stage, [user("borrower", 12_000) for _ in range(gpus)])
    borrow(stage, [stage.tasks.command("plain", 75_000) for _ in range(slots - gpus)])
    waiting = stage.store([user("owner", 1000) for _ in range(gpus)])
    stage.require_held("owner", waiting[0], "device", "gpu|device")
    for lane, count in (("owner", 54), ("borrower", 16)):
        stage.store([user(lane, stage.rng.randint(700, 1300)) for _ in range(count * gpus)])
    stage.finish(holders)
    # The owner first makes up for its wait, which the promised 10 minutes would not show.
    for first in ({"repaid": True}, {}):
        since = now()
        time.sleep(25)
        held = {"owner": gpus * 0.75, "": gpus}
        stage.recorder.mark("devices-due", since=since, held=held, **first)


@scenario(peers=3, tree=TRIO)
def gpu_label(stage: Stage) -> None:
    """Both teams need the label `gpu`. The waking one gets each GPU as it comes free."""
    for peer in stage.pool.peers[:2]:
        peer.options = ["--label", "gpu"]
    _call_back_gpus(stage, 2 * PEER_SLOTS, {"needs": ["gpu"]})


@scenario(peers=3, tree=TRIO)
def gpu_devices(stage: Stage) -> None:
    """The same with `--device`, on peers that have fewer GPUs than slots."""
    for peer in stage.pool.peers[:2]:
        peer.options = ["--device", "gpu=0,1"]
    _call_back_gpus(stage, 4, ONE_GPU)


@scenario()
def devices_in_faults(stage: Stage) -> None:
    """Three lanes want one or two GPUs, and some of their tasks are cancelled or time out."""
    owners = stage.pick(3)
    for peer in owners:
        peer.options = ["--device", "gpu=0,1,2"]
    stage.begin()
    ids = []
    for _ in range(150):
        lane, wish = stage.rng.choice(stage.lanes[:3]), {"gpu": stage.rng.choice([1, 1, 2])}
        request = stage.tasks.command(lane, 2000, work=DEVICE_USER, devices=wish)
        if stage.rng.random() < 0.2:
            # It keeps its device through its grace period.
            request["env"] |= {"WORK": f"trap '' TERM\n{DEVICE_USER}", "SLEEP_S": "3600"}
            request |= {"time_limit_ms": 1000, "grace_ms": 1500}
            stage.foretell(request, "failed", exit_code=124)
        ids += stage.store([request])
    _upset(stage, owners)
    stage.finish(ids, 120)


def _job(stage: Stage, lane: str, name: str, lengths_ms: list[int], **options: Json) -> list[Json]:
    job: Json = {"job": stage.tasks.prefix + name, "job_size": len(lengths_ms)}
    return [stage.tasks.command(lane, ms, **job, **options) for ms in lengths_ms]


@scenario()
def after_in_faults(stage: Stage) -> None:
    """A chain of 14 jobs crosses lanes, each sent in two halves. A side branch fails."""
    stage.begin()
    prefix, ids, late = stage.tasks.prefix, [], []
    for step in range(14):
        lengths = [stage.rng.randint(200, 3000) for _ in range(10)]
        after = {"after": [f"{prefix}step{step - 1}"]} if step else {}
        requests = _job(stage, stage.rng.choice(stage.lanes), f"step{step}", lengths, **after)
        ids += stage.store(requests[:5])
        late += requests[5:]
    doomed = _job(stage, "batch", "doomed", [500] * 6, after=[f"{prefix}step4"])
    doomed[3]["env"]["EXIT_CODE"] = "3"
    ids += stage.store(doomed)
    for name, after_jobs in (("child", ["doomed", "step2"]), ("grandchild", ["child"])):
        names = [prefix + job for job in after_jobs]
        ids += stage.store(_job(stage, "web/ads", name, [10] * 8, after=names))
    # Half of the first job has succeeded, and nothing may follow it yet.
    stage.finish(ids[:5])
    stage.wait(2)
    stage.require_cause(ids[5], "after_job")
    ids += stage.store(late)
    _upset(stage, stage.pool.peers)
    stage.finish(ids, 120)


@scenario()
def job_limit_in_faults(stage: Stage) -> None:
    """Jobs that may run 1, 3 and 7 tasks at once. They must also reach their limits afterwards."""
    stage.begin()
    ids = {}
    for limit, lane in ((1, "batch"), (3, "web/ads"), (7, "web/search")):
        lengths = [stage.rng.randint(500, 1500) for _ in range(70 * limit)]
        ids[limit] = stage.store(_job(stage, lane, f"of{limit}", lengths, max_running=limit))
    stage.require_cause(ids[1][-1], "job_limit")
    _upset(stage, stage.pool.peers)
    for limit in ids:

        def at_limit(limit: int = limit) -> bool:
            listed = stage.ask(
                "GET", "/v1/tasks", job=f"{stage.tasks.prefix}of{limit}", state="running"
            )
            return len(listed.reply["tasks"]) == limit

        stage.require("job limit", wait_until(at_limit, 10), f"no permit of {limit} has leaked")
    for some in ids.values():
        stage.finish(some, 120)


@scenario()
def cordon_in_faults(stage: Stage) -> None:
    """A cordoned peer finishes its tasks and stays a member. The cordon outlasts every fault."""
    stage.begin()
    stage.load.keep_backlog("batch", 60, (100, 2500), commands=True)
    long = stage.store([stage.tasks.command("web/ads", 5000) for _ in range(6)])
    stage.await_reports(long, "start")
    peer = stage.host_of(long[0])
    done = stage.pool.allot("cordon", peer.host)
    stage.require("cordon", done.returncode == 0, f"allot cordon works: {done.stderr}")
    since = now() + SPREADS_S
    stage.finish(long)
    stage.wait(2)
    for command in ("peers", "status"):
        said = stage.pool.allot(command).stdout
        stage.require("cordon", "cordoned" in said, f"allot {command} shows it: {said}")
    _upset(stage, [peer])
    stage.wait(3)
    stage.recorder.mark("cordoned", since=since, host=peer.host)
    since = now()
    stage.pool.allot("uncordon", peer.host)
    stage.require("cordon", wait_until(lambda: stage.has_worked(peer, since), 5), "it works again")
