"""Tasks in images of a private registry, which goes away, and whose tags move."""

import os
from pathlib import Path

from blackbox.record import Json
from blackbox.rig.file_store import FolderStore
from blackbox.rig.registry import HOST, Registry
from blackbox.scenarios.stage import Stage, scenario

LANE = "batch"
TREE = {"lanes": {LANE: {"weight": 1}, "strangers": {"weight": 1}, "others": {"weight": 1}}}
LAYER_BYTES = 100_000


def _path_without(tool: str, folder: Path) -> str:
    folder.mkdir()
    folders = reversed(os.get_exec_path())
    programs = {program.name: program for each in folders for program in Path(each).glob("*")}
    for name in programs.keys() - {tool}:
        (folder / name).symlink_to(programs[name])
    return str(folder)


def _task(image: str, script: str = "cat /version", lane: str = LANE, **more: Json) -> Json:
    return {"lane": lane, "image": image, "command": ["sh", "-c", script], **more}


def _send(stage: Stage, *tasks: Json) -> list[str]:
    return [each["id"] for each in stage.ask("POST", "/v1/tasks", {"tasks": tasks}).reply["tasks"]]


def _ended(stage: Stage, id: str) -> Json:
    return stage.ask("GET", f"/v1/tasks/{id}", wait="50s").reply


def _outputs(stage: Stage, ids: list[str]) -> set[str]:
    return {_ended(stage, id)["result"].get("output", "").strip() for id in ids}


def _require_refusal(stage: Stage, task: Json, cause: str) -> None:
    call = stage.ask("POST", "/v1/tasks", {"tasks": [task]})
    stage.require("images", call.status == 400 and cause in str(call.reply), f"no: {call.reply}")


def _require_failure(stage: Stage, task: Json, cause: str) -> None:
    ended = _ended(stage, *_send(stage, task))
    reason = ended["result"].get("reason", "")
    stage.require("images", ended["attempts"] == 1 and cause in reason, f"fails once: {reason}")


@scenario(tree=TREE, by_default=False)
def images(stage: Stage) -> None:
    """Tasks get the image that they were sent with, if their lane may pull it, on fit peers."""
    disks, peers = stage.folder / "disks", stage.pool.peers
    registry, store = Registry(disks), FolderStore(disks)
    stable, workers = peers[:3], peers[3:]
    lacking = _path_without("umoci", disks / "bin")
    for peer in peers:
        peer.options = (
            registry.options(LANE) + store.options + ["--worker-only"] * (peer in workers)
        )
        peer.env = {} if peer in workers else {"PATH": lacking}
    stage.found(stable, only_lane="others")
    for lane in LANE, "strangers":
        stage.recorder.mark("unrecorded", lane=lane)
    stage.load.keep_backlog("others", 4, (100, 1000), commands=True)

    image = registry.push(registry.tiny("one"), "team/tool:1", "--format=v2s2")
    ids = _send(stage, *[_task(image, "sleep 1; cat /version", time_limit_ms=3000)] * 40)
    stage.require_cause(ids[0], "no_eligible_peer")
    why = stage.pool.allot("why", ids[0]).stdout
    stage.require("images", "umoci" in why, f"why names what the peers lack: {why}")
    registry.push(registry.tiny("two"), "team/tool:1", "--dest-compress-format=zstd")
    registry.stop()
    stage.pool.heal()
    stage.require_log("images", workers, "tasks wait for a registry")
    stage.wait(4)
    registry.start()
    same = _outputs(stage, ids) == {"one"}
    stage.require("images", same, "neither a moved tag nor the registry's outage touches a task")
    pulls = registry.downloads(LAYER_BYTES)
    stage.require("images", pulls == len(workers), f"each worker pulls once: {pulls}")
    moved = _outputs(stage, _send(stage, _task(image)))
    stage.require("images", moved == {"two"}, f"a later task has the tag's new image: {moved}")

    [pinned] = _outputs(stage, _send(stage, *[_task(image, "sleep 1; echo $ALLOT_IMAGE")] * 20))
    _require_refusal(stage, _task(image, lane="strangers"), "auth")
    _require_failure(stage, _task(pinned, lane="strangers"), "auth")
    _require_refusal(stage, _task(f"{HOST}/team/none"), "unknown")
    _require_refusal(stage, _task("tool:1"), "must name its registry")
    _require_failure(stage, _task(f"{image}@sha256:{'0' * 64}"), "unknown")
    _require_failure(stage, _task(registry.push(registry.tiny("", "s390x"), "other")), "s390x")
    _require_failure(stage, _task(image, mounts=["/no/such:/x"]), "No such file")
    peek = _task(image, "cat /x", mounts=[f"{registry.credentials}:/x"])
    stage.require("images", _outputs(stage, _send(stage, peek)) == {""}, "credentials are hidden")

    words = f"submit --lane {LANE} --wait --image {registry.tiny('local')} --mount /etc:/e:ro --"
    done = stage.pool.allot(*words.split(), "sh", "-ec", "cat /version; cd /e; echo $ALLOT_IMAGE")
    version, stored = done.stdout.split()
    stage.require("images", version == "local", "a local layout travels with its task")
    _require_refusal(stage, _task(stored, lane="strangers"), "strangers")


@scenario(tree=TREE, by_default=False)
def moved_tag(stage: Stage) -> None:
    """A job keeps its image when the tag moves, through resends, new tasks and reruns."""
    registry = Registry(stage.folder / "disks")
    for peer in stage.pool.peers:
        peer.options = registry.options(LANE)
    stage.found(stage.pool.peers, only_lane="others")
    stage.recorder.mark("unrecorded", lane=LANE)
    stage.load.keep_backlog("others", 4, (100, 1000), commands=True)
    image = registry.push(registry.tiny("one"), "team/tool:1")

    def submit(options: str, code: int = 0) -> str:
        words = f"submit --lane {LANE} --image {image} {options} -- sh -c".split()
        done = stage.pool.allot(*words, f"cat /version; exit {code}")
        stage.require("images", done.returncode == 0, f"{options} is accepted: {done.stderr}")
        return done.stdout

    def outputs_of(job: str) -> tuple[int, set[str]]:
        tasks = stage.ask("GET", "/v1/tasks", lane=LANE, job=job).reply["tasks"]
        return len(tasks), _outputs(stage, [task["id"] for task in tasks])

    submit("--job array --array 1-3", 1)
    sole, keyed = submit("--job sole"), submit("--key keyed")
    stage.require("images", outputs_of("array") == (3, {"one"}), "the first tasks end")
    submit("--job array --array 1-3", 1)
    registry.push(registry.tiny("two"), "team/tool:1")
    submit("--job array --array 1-6", 1)
    same = (submit("--job sole"), submit("--key keyed")) == (sole, keyed)
    stage.require("images", same, "a task that is sent again does not run again")
    submit("--job new")
    stage.require("images", outputs_of("new") == (1, {"two"}), "a new job has the new image")
    stage.require("images", outputs_of("array") == (6, {"one"}), "a job has one image")
    registry.stop()
    submit("--job array --array 1-7", 1)
    registry.start()
    stage.require("images", outputs_of("array") == (7, {"one"}), "a job grows with no registry")
    stage.pool.allot("job", "rerun", "array")
    jobs = {each["job"] for each in stage.ask("GET", "/v1/jobs", lane=LANE).reply["jobs"]}
    [rerun] = jobs - {"array", "sole", "new"}
    stage.require("images", outputs_of(rerun) == (7, {"one"}), "its rerun has that image too")
