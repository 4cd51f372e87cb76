"""Tasks that bring and leave files, while workers vanish and the file store comes and goes."""

import os
import re
import shutil
import subprocess
from collections import Counter
from functools import partial
from pathlib import Path

from blackbox.record import Json
from blackbox.rig.file_store import FolderStore, S3Store
from blackbox.rig.peer import Peer
from blackbox.rig.pool import HEAL_S, StuckError
from blackbox.rig.registry import Registry
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

STABLE = 3
LANE = "batch"
# The usual clients keep to the other lane.
TREE = {"lanes": {LANE: {"weight": 1}, "others": {"weight": 1}}}
ITEMS = 120
PLAIN_S = 3
EXAMPLES = Path(__file__).parents[3] / "examples"
FIRST = "cat src/* | cksum >out; echo {} $ALLOT_ATTEMPT >>out; echo spoilt >src/0; sleep 2"


def _found(stage: Stage, store: FolderStore | S3Store, *options: str) -> tuple[Path, list[Peer]]:
    """Returns the user's folder, which no peer can see, and the workers, which run all tasks.

    Half of those join by token, and have neither the store's address nor its key.
    """
    home, workers = stage.folder / "disks" / "home", stage.pool.peers[STABLE:]
    home.mkdir()
    for peer in stage.pool.peers:
        peer.slots = 4 * (peer in workers)
        peer.options = [*options, *store.options * (peer not in workers[::2])]
        peer.options += ["--worker-only"] * (peer in workers)
        peer.unmounted = home
    stage.found(stage.pool.peers[:STABLE], only_lane="others")
    stage.pool.hand_out_token("fleet", workers[::2])
    stage.pool.heal()
    stage.recorder.mark("unrecorded", lane=LANE)
    stage.load.keep_backlog("others", 8, (100, 1000), commands=True)
    return home, workers


def _allot(stage: Stage, words: str, *more: str) -> str:
    done = stage.pool.allot(*words.split(), *more)
    if done.returncode:
        raise StuckError(f"allot {words}: {done.stderr}")
    return done.stdout


def _tasks(stage: Stage, **query: str) -> list[Json]:
    return list(stage.ask("GET", "/v1/tasks", lane=LANE, limit="1000", **query).reply["tasks"])


def _replace(stage: Stage, worker: Peer) -> None:
    stage.pool.destroy(worker)
    worker.start()


def _require_only_files_to_wait(stage: Stage) -> None:
    def all_wait() -> bool:
        running = _tasks(stage, state="running")
        causes = {task["cause"] for task in _tasks(stage, state="waiting")}
        return "file_store" in causes and all(task.get("suspended") for task in running)

    since = now()
    stage.require("files", wait_until(all_wait, 20), "tasks with files wait, and hold no slot")
    stage.figure(f"they had left their slots after {now() - since:.1f} s")
    since = now()
    plain = {"tasks": [{"lane": LANE, "command": ["true"]}] * 12}
    for task in stage.ask("POST", "/v1/tasks", plain).reply["tasks"]:
        stage.ask("GET", f"/v1/tasks/{task['id']}", wait="3s")
    stage.limit("files", "the lane's other tasks took", now() - since, PLAIN_S)


def _two_stages(stage: Stage, store: FolderStore | S3Store) -> None:
    home, workers = _found(stage, store)
    (home / "src").mkdir()
    contents = [stage.rng.randbytes(size) for size in (10, 0, 5_000_000, 300, 70_000)]
    for number, content in enumerate(contents):
        (home / "src" / str(number)).write_bytes(content)
    checksum = subprocess.check_output(["cksum"], input=b"".join(contents)).decode()
    submit = f"submit --lane {LANE} --collect out --job"
    _allot(stage, f"{submit} first --array 1-{ITEMS} --send {home}/src -- sh -c", FIRST)
    _allot(stage, f"{submit} second --input-from first -- sh -c", "cat first/*/out >out")
    for leave, come_back in store.outages:
        stage.wait(3)
        _replace(stage, stage.rng.choice(workers))
        stage.wait(3)
        leave()
        _require_only_files_to_wait(stage)
        _replace(stage, stage.rng.choice(workers))
        come_back()
    # Its tasks end unseen, and it stores their files after others have run them again.
    stage.wait(3)
    workers[0].pause()
    stage.pool.await_health(stage.pool.others(workers[0]))
    stage.pool.heal()
    _allot(stage, "job wait second")
    _allot(stage, f"job get second {home}/got")
    counted = {t["key"].split(":")[1]: t["attempts"] for t in _tasks(stage, job="first")}
    wanted = "".join(f"{checksum}{item} {counted[item]}\n" for item in sorted(counted))
    [got] = home.glob("got/*/out")
    whole = len(counted) == ITEMS and got.read_text() == wanted
    stage.require("files", whole, "each input was intact, and each counted attempt's file is there")
    stage.figure(f"{sum(attempts > 1 for attempts in counted.values())} tasks were run again")

    talker = _allot(stage, f"submit --lane {LANE} -- seq 500000").strip()
    stage.ask("GET", f"/v1/tasks/{talker}", wait="30s")
    stage.pool.destroy(*workers)
    kept = _allot(stage, f"logs {talker}").split() == [str(n) for n in range(1, 500_001)]
    stage.require("files", kept, "a task's output outlives its worker")


@scenario(peers=7, tree=TREE)
def files_in_a_folder(stage: Stage) -> None:
    """Two stages pass files on, while workers vanish or stall, and the store's folder is gone."""
    _two_stages(stage, FolderStore(stage.folder / "disks"))


@scenario(peers=7, tree=TREE, by_default=False)
def files_in_s3(stage: Stage) -> None:
    """The same with SeaweedFS, which first hangs and later is down."""
    _two_stages(stage, S3Store(stage.folder / "disks"))


@scenario(peers=7, tree=TREE, by_default=False)
def map_reduce(stage: Stage) -> None:
    """The example with DuckDB gives the right totals, though the workers that run it are killed."""
    _map_reduce(stage, *_found(stage, S3Store(stage.folder / "disks")), "--env PATH")


@scenario(peers=7, tree=TREE, by_default=False)
def map_reduce_in_an_image(stage: Stage) -> None:
    """The same in the image $ETL_IMAGE, which each new worker pulls from a private registry."""
    registry = Registry(stage.folder / "disks")
    image = registry.push(os.environ["ETL_IMAGE"], "etl:1")
    home, workers = _found(stage, FolderStore(stage.folder / "disks"), *registry.options(LANE))
    _map_reduce(stage, home, workers, f"--image {image}")


def _map_reduce(stage: Stage, home: Path, workers: list[Peer], software: str) -> None:
    shutil.copytree(EXAMPLES / "map-reduce", home / "map-reduce")
    [recipe] = re.findall(r"(?s)cd map-reduce\n.*?(?=```)", (EXAMPLES / "README.md").read_text())
    recipe = recipe.replace("--env PATH", software)
    env = {"ALLOT_URL": ",".join(stage.pool.urls), "ALLOT_TOKEN": stage.pool.client.token}
    env["PATH"] = f"{stage.build.allot.parent}:{os.environ['PATH']}"
    with (stage.folder / "example.log").open("wb") as log:
        user = subprocess.Popen(
            ["bash", "-ec", recipe], cwd=home, env=os.environ | env, stdout=log, stderr=log
        )

    def struck(job: str) -> bool:
        hosts = {task["host"] for task in _tasks(stage, job=job, state="running")}
        for worker in [each for each in workers if each.host in hosts][:2]:
            _replace(stage, worker)
        return bool(hosts)

    for job in "map", "reduce":
        wait_until(partial(struck, job), HEAL_S)
    stage.require("files", user.wait(3 * HEAL_S) == 0, "the example's commands succeed")
    again = Counter(task["job"] for task in _tasks(stage) if task["attempts"] > 1)
    stage.require("checker", len(again) == 2, f"the kills struck both stages: {again}")
    stage.figure(f"tasks that were run again: {dict(again)}")
    wanted: Counter[int] = Counter()
    for n in range(6_000_000):
        wanted[n * n % 10007] += n % 997
    lines = [line for file in home.glob("*/totals/*/*.csv") for line in file.read_text().split()]
    right = sorted(lines) == sorted(f"{customer},{cents}" for customer, cents in wanted.items())
    stage.require("files", right, "every customer's total is right")
