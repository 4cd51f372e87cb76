"""What a host's operator and its routine jobs do while tasks run."""

import shutil
import time
from pathlib import Path

from blackbox.record import Json
from blackbox.rig.sandbox import system
from blackbox.scenarios.stage import Stage, scenario

# How long peers may take to see a change to an account's groups.
GROUPS_S = 10
PEER_MB = 1024


def _own_accounts(stage: Stage) -> None:
    """Lets the scenario change the lists of accounts without touching the machine's."""
    layers = stage.folder / "etc"
    layers.mkdir()
    system("mount", "-t", "tmpfs", "tmpfs", str(layers))
    for layer in ("upper", "work"):
        (layers / layer).mkdir()
    options = f"lowerdir=/etc,upperdir={layers}/upper,workdir={layers}/work"
    system("mount", "-t", "overlay", "-o", options, "overlay", "/etc")


def _add_user(name: str, *options: str) -> None:
    system("useradd", "--no-log-init", *options, name)


@scenario(peers=3)
def host_housekeeping(stage: Stage) -> None:
    """`/var/tmp` is emptied and an account is added, and no task notices."""
    _own_accounts(stage)
    # The harder case: only the cell's own copy of the list can give a lane its name.
    Path("/etc/nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
    stage.found()
    go = stage.folder / "go"
    work = f"echo kept >file; until [ -e {go} ]; do sleep 0.1; done; cat $TMPDIR/file; id -un"

    def tasks() -> list[Json]:
        requests = [stage.tasks.command("batch", 0, work=work) for _ in range(6)]
        return [stage.foretell(r, "succeeded", output=r"^kept\nallot-\d+\n") for r in requests]

    running = stage.store(tasks())
    stage.await_reports(running, "start")
    for entry in Path("/var/tmp").iterdir():
        shutil.rmtree(entry)
    _add_user("newcomer")
    go.touch()
    stage.finish(running)
    stage.finish(stage.store(tasks()))


@scenario(peers=3)
def personal_accounts(stage: Stage) -> None:
    """A token's tasks run as its account, which comes after the peers and changes under them."""
    _own_accounts(stage)
    for peer in stage.pool.peers:
        peer.options = ["--allow-account", "@people"]
    stage.found()
    home = stage.folder / "ann"
    system("groupadd", "people")
    system("groupadd", "project")
    _add_user("ann", "--create-home", "--home-dir", str(home), "--groups", "people")
    ann = stage.team("ann-laptop", "batch", account="ann")

    def send(output: str) -> list[str]:
        work = 'id -Gn; echo "$HOME"; touch ~/made'
        requests = [stage.tasks.command("batch", 100, work=work) for _ in range(12)]
        foretold = [stage.foretell(request, "succeeded", output=output) for request in requests]
        call = stage.load.send(ann, stage.pool.urls[0], foretold)
        return [outcome["id"] for outcome in call.reply["tasks"]]

    stage.finish(send(f"^ann people\n{home}\n"))
    system("usermod", "--append", "--groups", "project", "ann")
    stage.finish(send("^ann people project\n"))
    system("usermod", "--groups", "project", "ann")
    time.sleep(GROUPS_S)
    unwelcome = send("^ann people\n")
    stage.require_cause(unwelcome[0], "no_eligible_peer")
    system("usermod", "--groups", "people", "ann")
    stage.finish(unwelcome)

    forged = {"lane": "batch", "command": ["true"], "sender": {"name": "x", "account": "ann"}}
    for client in (stage.pool.client, stage.team("team", "batch")):
        call = client.submit(stage.pool.urls[0], [forged])
        stage.require("tokens", call.status == 400, f"no client names an account: {call.reply}")


@scenario(peers=3)
def same_pid_files(stage: Stage) -> None:
    """Tasks of four lanes each keep their id in a shared folder, in a file named by their pid."""
    folder = stage.folder / "tmp"
    folder.mkdir()
    folder.chmod(0o1777)
    stage.found()
    work = f"""file={folder}/$host.$$; echo "$me" >$file; sleep 3
        [ "$(cat $file)" = "$me" ] && rm $file || exit 9"""
    for _ in range(2):
        requests = [stage.tasks.command(lane, 0, work=work) for lane in stage.lanes * 6]
        stage.finish(stage.store(requests))


@scenario(peers=3)
def memory_leftovers(stage: Stage) -> None:
    """One lane's tasks are killed with full `/dev/shm`s, or fill a tmpfs. Another lane's fit."""
    tmpfs = stage.folder / "tmp"
    tmpfs.mkdir()
    system("mount", "-t", "tmpfs", "tmpfs", str(tmpfs))
    for peer in stage.pool.peers:
        peer.slots, peer.options = 4, ["--task-memory", f"{PEER_MB}M"]
    stage.found()
    stage.recorder.mark("unrecorded", lane="batch")
    litter = ("submit", "--lane", "batch", "--array", "1-12", "--time-limit", "2s", "--wait")
    for place in ("/dev/shm", *[tmpfs] * 6):
        script = f"head -c 150M /dev/zero >{place}/$ALLOT_TASK_ID; sleep 9"
        stage.pool.allot(*litter, "--", "sh", "-c", script)
        stage.finish(
            stage.store([stage.tasks.metered("web/ads", 1, {"HOLD_MB": 150}) for _ in range(12)])
        )
    left_mb = shutil.disk_usage(tmpfs).used >> 20
    stage.figure(f"{left_mb} MiB were left")
    stage.require("memory", left_mb <= 3 * PEER_MB, f"leftovers fit the peers' memory: {left_mb}")
