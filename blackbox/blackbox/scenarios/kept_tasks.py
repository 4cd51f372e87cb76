"""Tasks whose peers' processes are killed or restarted under them."""

import os
import signal
import subprocess
import time
from pathlib import Path

from blackbox.record import Json
from blackbox.rig.file_store import FolderStore
from blackbox.rig.peer import Peer
from blackbox.scenarios.adoption import LINES, ONE_LANE, STABLE
from blackbox.scenarios.restarts import operate
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import now, wait_until

KEPT_AFTER_S = 7
PATIENCE_S = 20
# The lane's `lost_after`, and the 30 s that a dead peer's tasks wait beyond it.
VIGIL_S = 35


def _found(stage: Stage, stable: int = STABLE) -> list[Peer]:
    """Returns the workers."""
    store = FolderStore(stage.folder / "disks")
    for peer in stage.pool.peers:
        peer.options = [*store.options]
    for worker in stage.pool.peers[stable:]:
        worker.options += ["--worker-only", "--label", "far"]
    stage.found(stage.pool.peers[:stable])
    stage.pool.heal()
    return stage.pool.peers[stable:]


def _processes(*names: str) -> list[int]:
    """The pids of those in the scenario's own sandbox."""
    listed = subprocess.run(["ps", "-eo", "pid=,stat=,comm="], capture_output=True, text=True)
    rows = (line.split(maxsplit=2) for line in listed.stdout.splitlines())
    return [int(pid) for pid, state, name in rows if name in names and state[0] != "Z"]


def _until(mark: Path) -> str:
    return f"until [ -e {mark} ]; do sleep 0.1; done"


def _require_once(stage: Stage, task: Json) -> None:
    starts = [e for e in stage.tasks.effects() if e.id == task["id"] and e.phase == "start"]
    stage.require("one result", task["attempts"] == len(starts) == 1, f"it starts once: {task}")


@scenario(peers=4, tree=ONE_LANE)
def tasks_outlive_crashes(stage: Stage) -> None:
    """A worker is killed five times. Its tasks keep their output, files, limits and exit codes."""
    (worker,) = _found(stage)
    mark = stage.folder / "end"
    # Its lines pass through the pipe without a rest, so each kill finds some on their way.
    burst = "seq $((i + 1)) $((i + 500)); i=$((i + 500))"
    printer = f"i=0; until [ -e {mark} ]; do {burst}; sleep 0.05; done"
    hog = f"{_until(mark)}; head -c 300M /dev/zero | tail"

    def far(work: str, code: int = 0, **options: Json) -> Json:
        return stage.tasks.command("batch", 0, code, work, needs=["far"], **options)

    job = stage.tasks.prefix + "files"
    ids = printed, *_ = stage.store(
        [
            stage.foretell(far(printer, at_most_once=True), "succeeded"),
            stage.foretell(far(f"echo a; {_until(mark)}; echo b", 7), "failed", output="^a\nb\n"),
            stage.foretell(far(hog, memory_mb=100), "failed", reason="lack of memory"),
            far(f"echo a >f; {_until(mark)}; id -un >>f", job=job, collect=["f"]),
        ]
    )
    stage.await_reports(ids, "start")
    time.sleep(KEPT_AFTER_S)
    for _ in range(5):
        stage.pool.kill(worker)
        stage.pool.heal()
        stage.wait(1)
    mark.touch()
    stage.finish(ids)

    for task in stage.read(ids):
        _require_once(stage, task)
    lines = stage.pool.allot("logs", printed).stdout.splitlines()[:-1]
    whole = len(lines) > 500 and lines == [str(number + 1) for number in range(len(lines))]
    stage.require("output", whole, f"its {len(lines)} lines are whole and in order")
    stage.pool.allot("job", "get", job, str(stage.folder / "got"))
    collected = next((stage.folder / "got").rglob("f")).read_text().split()
    stage.require("files", len(collected) == 2, f"its file has both lines: {collected}")
    gone = wait_until(lambda: len(_processes("allot-holder", "allot-zygote")) == 4, PATIENCE_S)
    stage.require("tidy", gone, "only each peer's own zygote is left")


@scenario(peers=4, tree=ONE_LANE)
def tasks_outlive_new_tokens(stage: Stage) -> None:
    """A worker comes back with a first token, another, none, and the key. Its tasks go on."""
    pool = stage.pool
    (worker,) = _found(stage)
    keyed = worker.options
    by_token = ["--worker-only", "--label", "far"]

    def start_task(mark: str) -> list[str]:
        work = _until(stage.folder / mark)
        task = stage.tasks.command("batch", 0, work=work, needs=["far"], at_most_once=True)
        ids = stage.store([stage.foretell(task, "succeeded")])
        stage.await_reports(ids, "start")
        time.sleep(KEPT_AFTER_S)
        return ids

    def require_refusal(options: list[str], token: tuple[Path, Path] | None) -> None:
        before = worker.options, worker.joins_with
        pool.kill(worker)
        worker.options, worker.joins_with = options, token
        worker.start()
        worker.expect_refusal()
        pool.await_exit(worker)
        refused = worker.exit_code() == 2 and "allot stop" in worker.said()[-400:]
        stage.require("workers", refused, f"it says what to do: {worker.said()[-400:]}")
        worker.options, worker.joins_with = before
        pool.heal()

    def finish(mark: str, ids: list[str]) -> None:
        (stage.folder / mark).touch()
        stage.finish(ids)
        _require_once(stage, *stage.read(ids))
        wait_until(lambda: not _processes("allot-holder"), PATIENCE_S)

    pool.hand_out_token("first", [worker], "--label", "far")
    first, worker.joins_with = worker.joins_with, None
    ids = start_task("keyed")
    require_refusal(by_token, first)
    finish("keyed", ids)

    pool.kill(worker)
    worker.options, worker.joins_with = by_token, first
    pool.heal()
    ids = start_task("first")
    require_refusal(keyed, None)
    pool.hand_out_token("second", [worker], "--label", "far")
    pool.kill(worker)
    pool.heal()
    assert worker.joins_with
    worker.joins_with[0].unlink()
    pool.kill(worker)
    pool.heal()
    finish("first", ids)


@scenario(peers=4, tree=ONE_LANE)
def tasks_end_without_a_peer(stage: Stage) -> None:
    """One task ends as its peer dies, and keeps its result. One is killed then, and runs again."""
    (worker,) = _found(stage)
    mark, name = stage.folder / "end", "allot-victim"
    ending = stage.tasks.command("batch", 0, 7, f"{_until(mark)}; seq {LINES}", needs=["far"])
    victim = stage.tasks.command("batch", 0, needs=["far"])
    victim["command"] = [
        "sh",
        "-c",
        f"printf {name} >/proc/$$/comm; [ $ALLOT_ATTEMPT = 2 ] || sleep 600",
    ]
    ends, killed = stage.store(
        [stage.foretell(ending, "failed", exit_code=7), stage.foretell(victim, "succeeded")]
    )
    stage.await_reports([ends], "start")
    time.sleep(KEPT_AFTER_S)
    worker.pause()
    mark.touch()
    stage.await_reports([ends], "end")
    stage.pool.kill(worker)
    time.sleep(1)
    os.kill(_processes(name)[0], signal.SIGKILL)
    stage.pool.heal()
    stage.finish([ends, killed])

    _require_once(stage, *stage.read([ends]))
    lines = "".join(f"{number + 1}\n" for number in range(LINES))
    stage.require("output", stage.pool.allot("logs", ends).stdout.startswith(lines), "it is whole")


@scenario(peers=5, tree=ONE_LANE)
def tasks_outlive_a_roll(stage: Stage) -> None:
    """Every peer of a full pool is restarted, and waits for none of its tasks."""
    _found(stage)
    _roll_when_full(stage, 300)


@scenario(peers=49, tree=ONE_LANE, by_default=False, alone=True)
def tasks_outlive_an_upgrade(stage: Stage) -> None:
    """With --next: nine stable peers and 40 workers, full of endless tasks, go to that release."""
    if stage.build.next is None:
        raise ValueError("this scenario needs --next")
    _found(stage, stable=9)
    for peer in stage.pool.peers:
        peer.allot = stage.build.next
    _roll_when_full(stage, 600)


def _roll_when_full(stage: Stage, most_s: int) -> None:
    mark = stage.folder / "end"
    slots = sum(peer.slots for peer in stage.pool.peers)
    work = f"until [ -e {mark} ]; do sleep 1; done"
    ids = stage.store([stage.tasks.command("batch", 0, work=work) for _ in range(slots)])
    stage.await_reports(ids, "start")

    since = now()
    # It may go on past its time, so that a slow roll is timed.
    done = operate(stage, stage.pool.peers, "restart", "--all", probes=False, limit_s=1.5 * most_s)
    stage.require("restarts", done.returncode == 0, f"the roll succeeds: {done.stderr}")
    stage.limit("restarts", "the roll took", now() - since, most_s)
    mark.touch()
    stage.finish(ids)
    for task in stage.read(ids):
        _require_once(stage, task)


@scenario(peers=5, tree={"lanes": {"batch": {"weight": 1, "lost_after": "5s"}}})
def kept_tasks_end_with_their_peer(stage: Stage) -> None:
    """One worker is killed for good, and one is stopped. Neither leaves a process behind."""
    killed, stopped = _found(stage)
    ticks = stage.folder / "ticks"
    ticks.touch()
    ticks.chmod(0o666)
    mark = stage.folder / "end"
    work = f"until [ -e {mark} ]; do echo $host >>{ticks}; sleep 0.1; done"
    ids = stage.store(
        [stage.tasks.command("batch", 0, work=work, needs=["far"]) for _ in range(16)]
    )
    stage.await_reports(ids, "start")
    time.sleep(KEPT_AFTER_S)
    stage.pool.kill(killed, stopped)
    stopped.options += ["--grace", "4s"]
    stopped.start()
    time.sleep(1)
    before = ticks.read_text().count(killed.host)
    time.sleep(3)
    still = ticks.read_text().count(killed.host) == before > 0
    stage.require("lease", still, "its tasks have run, and stand still")
    held = len(_processes("allot-holder"))
    stage.require("tidy", held >= killed.slots, f"they are kept meanwhile, by {held} holders")
    stage.pool.await_ready(stopped)
    stopped.terminate()
    stage.pool.await_exit(stopped)
    # Well before a vigil would end them too.
    ended = wait_until(lambda: len(_processes("allot-holder")) <= killed.slots, VIGIL_S / 3)
    stage.require("tidy", ended, "the stopped worker's tasks end with it")

    def left() -> list[int]:
        return _processes("sleep", "allot-holder", "allot-janitor")

    stage.require("tidy", wait_until(lambda: len(left()) == STABLE, VIGIL_S), f"left: {left()}")
    mark.touch()
    stage.pool.heal()
    stage.finish(ids)
