"""What a host's operator and its routine jobs do while tasks run."""

import shutil
from pathlib import Path

from blackbox.record import Json
from blackbox.rig.sandbox import system
from blackbox.scenarios.stage import Stage, scenario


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

    def run(state: str, **result: Json) -> None:
        work = 'id -Gn; echo "$HOME"; touch ~/made'
        requests = [stage.tasks.command("batch", 100, work=work) for _ in range(12)]
        stage.load.spared.update(request["key"] for request in requests)
        foretold = [stage.foretell(request, state, **result) for request in requests]
        call = stage.load.send(ann, stage.pool.urls[0], foretold)
        stage.finish([outcome["id"] for outcome in call.reply["tasks"]])

    run("succeeded", output=f"^ann people\n{home}\n")
    system("usermod", "--append", "--groups", "project", "ann")
    run("succeeded", output="^ann people project\n")
    system("usermod", "--groups", "project", "ann")
    run("failed", exit_code=126, reason="--allow-account ann")

    forged = {"lane": "batch", "command": ["true"], "sender": {"name": "x", "account": "ann"}}
    for client in (stage.pool.client, stage.team("team", "batch")):
        call = client.submit(stage.pool.urls[0], [forged])
        stage.require("tokens", call.status == 400, f"no client names an account: {call.reply}")
