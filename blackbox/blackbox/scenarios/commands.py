"""Real commands: what they are given, how they end, and peers that cannot launch them."""

import base64

from blackbox.record import Effect, Json
from blackbox.rig import disk
from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import HOUR_MS, STUBBORN_CHILD
from blackbox.timing import now, wait_until

MIB = 1 << 20
LINES = 2_000_000


@scenario(peers=4)
def endings(stage: Stage) -> None:
    """Commands leave stubborn children, and exit, time out, are cancelled or lose their peer."""
    stage.begin()

    def stubborn(sleep_ms: int, **options: Json) -> Json:
        return stage.tasks.command("batch", sleep_ms, work=STUBBORN_CHILD, **options)

    limited = stubborn(HOUR_MS, time_limit_ms=1000, grace_ms=2000)
    late = stage.foretell(limited, "failed", reason="time limit")
    cancelled, *others = stage.store([stubborn(HOUR_MS), stubborn(500), late])
    stage.wait(1)
    stage.require_cause(cancelled, "running")
    stage.ask("POST", f"/v1/tasks/{cancelled}/cancel")
    stage.require_cause(cancelled, "finished")
    stage.finish(others)
    stage.wait(5)
    stage.store([stubborn(6000) for _ in range(12)])
    stage.wait(1)
    busiest = max(stage.pool.peers, key=lambda p: sum(e.host == p.host for e in _beats(stage)))
    stage.pool.kill(busiest)
    stage.wait(4)


def _beats(stage: Stage) -> list[Effect]:
    return [effect for effect in stage.tasks.effects() if effect.phase == "beat"][-12:]


@scenario(peers=3)
def commands(stage: Stage) -> None:
    """What a command is given, what it cannot reach, and what is kept of its output."""
    for peer in stage.pool.peers:
        peer.env["PEERS_OWN"] = "leaked"
    stage.begin()
    make, foretell = stage.tasks.command, stage.foretell
    secrets = " ".join([stage.pool.key, *(f"{peer.data}/format" for peer in stage.pool.peers)])
    # Each of these prints only if it gets where it should not.
    probes = f"""[ "$(id -u)" = 0 ] && echo root; printenv PEERS_OWN
        cat {secrets} 2>/dev/null; grep -l '^java' /proc/*/comm 2>/dev/null"""
    given = make(
        "batch",
        0,
        work='cat; pwd; echo "$ALLOT_LANE $ALLOT_SLOTS"',
        stdin="in\n",
        cwd="/usr",
        slots=2,
    )
    flood = make("batch", 0, work="echo first; head -c 20000000 /dev/zero | tr '\\0' x; echo last")
    cut = r"^\[allot: the first \d+ bytes were cut\]\nx{4000,4096}last\n"
    flooded, *others = stage.store(
        [
            foretell(flood, "succeeded", output=cut),
            foretell(given, "succeeded", output=r"^in\n/usr\nbatch 2\n"),
            foretell(make("batch", 0) | {"command": ["no-such"]}, "failed", exit_code=127),
            foretell(make("batch", 0, cwd="/no/such"), "failed", exit_code=126, reason="no/such"),
            foretell(make("batch", 0, work="kill -9 $$"), "failed", exit_code=137),
            *(make(lane, 100, work=probes) for lane in stage.lanes * 6),
        ]
    )
    stage.finish([flooded, *others])
    for url in stage.pool.urls:
        piece = stage.pool.client.get(url, f"/v1/tasks/{flooded}/output").reply
        head = base64.b64decode(piece.get("bytes", ""))[:6]
        stage.require("output", head == b"first\n", f"{url} gives the output's start: {head!r}")


@scenario(peers=3)
def surroundings(stage: Stage) -> None:
    """Each command gets its team's account, a fresh folder and the documented variables."""
    hidden = stage.folder / "secrets" / "hidden"
    hidden.parent.mkdir(mode=0o755)
    hidden.write_text("leaked")
    for peer in stage.pool.peers:
        peer.options = ["--hide", str(hidden), "--task-user=web=daemon", "--task-user=web/ads=bin"]
    stage.begin()
    work = f"""id -un; echo "$USER $PATH $ALLOT_LANE"; cat - {hidden} 2>/dev/null
        [ "$HOME" -ef . ] && [ "$TMPDIR" -ef . ] && echo home; ls -A; touch left-behind"""
    requests = []
    for lane, user in [("batch", r"allot-\d+"), ("web/search", "daemon"), ("web/ads", "bin")] * 20:
        request = stage.tasks.command(lane, 10, work=work)
        request["env"]["ALLOT_LANE"] = "forged"
        seen = rf"^({user})\n\1 /usr/local/bin:/usr/bin:/bin {lane}\nhome\n[^\n]+\n$"
        requests.append(stage.foretell(request, "succeeded", output=seen))
    stage.finish(stage.store(requests))


@scenario(peers=3)
def kept_output(stage: Stage) -> None:
    """Long output is read while its task runs, after it is cancelled, and after a restart."""
    stage.found()
    printed = "".join(f"{number}\n" for number in range(1, LINES + 1)).encode()
    kept = printed[:MIB] + printed[-7 * MIB :]
    request = stage.tasks.command("batch", HOUR_MS, work=f"seq {LINES}")
    (id,) = stage.store([stage.foretell(request, "cancelled", output=f"\n{LINES}\n$")])
    readable = wait_until(lambda: _read_output(stage, id) == kept, 20)
    stage.require("output", readable, "its first MiB and last seven can be read while it runs")
    stage.ask("POST", f"/v1/tasks/{id}/cancel")
    stage.finish([id, *stage.store([stage.tasks.command("batch", 10)])])
    stage.pool.kill(*stage.pool.peers)
    stage.pool.heal()
    stage.require("output", _read_output(stage, id) == kept, "they outlast its peer's restart")


def _read_output(stage: Stage, id: str) -> bytes:
    output, offset = b"", 0
    while True:
        target = f"/v1/tasks/{id}/output?offset={offset}"
        piece = stage.pool.client.exchange(stage.pick(1)[0].url, "GET", target).reply
        if not (data := base64.b64decode(piece.get("bytes", ""))):
            return output
        output, offset = output + data, piece["offset"] + len(data)


@scenario()
def failing_peer(stage: Stage) -> None:
    """A peer of a full pool can launch no command. It is set aside, and returns when mended."""
    (victim,) = stage.pick(1)
    scratch = victim.data / "tasks"
    disk.make_small(scratch)
    stage.begin()
    stage.load.keep_backlog("batch", 60, (200, 600), commands=True)
    stage.wait(2)
    stage.recorder.mark("fill", host=victim.host)
    for _ in range(30):
        disk.fill(scratch)
        stage.wait(0.25)
    stage.require_log("set aside", [victim], "set aside")
    disk.free(scratch)
    stage.recorder.mark("free", host=victim.host)
    since = now()
    returned = wait_until(lambda: stage.has_worked(victim, since), HEAL_S)
    stage.require("set aside", returned, f"{victim.host} runs commands again by itself")


@scenario(peers=3)
def nobody_can_launch(stage: Stage) -> None:
    """No peer can launch a command. It fails after three peers, and later ones run once mended."""
    for peer in stage.pool.peers:
        disk.make_small(peer.data / "tasks")
    stage.found()
    for peer in stage.pool.peers:
        stage.recorder.mark("fill", host=peer.host)
        disk.fill(peer.data / "tasks")
    request = stage.tasks.command("batch", 10)
    stage.finish(stage.store([stage.foretell(request, "failed", reason="(?i)space|full")]))
    for peer in stage.pool.peers:
        disk.free(peer.data / "tasks")
        stage.recorder.mark("free", host=peer.host)
    stage.store([stage.tasks.command("batch", 10) for _ in range(20)])
