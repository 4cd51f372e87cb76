"""Tasks' options: how they end, in what order they start, and where."""

import base64
from collections import Counter
from dataclasses import replace

from blackbox.record import Json
from blackbox.rig.peer import SLOTS
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import STUBBORN_CHILD, with_settings

HOUR_MS = 3_600_000
SERIAL_TREE = {"lanes": {"serial": {"weight": 1, "shards": 1, "cap": 1, "paused": True}}}
PAIR_TREE = {"lanes": {"plain": {"weight": 1}, "special": {"weight": 1}}}


@scenario()
def task_options(stage: Stage) -> None:
    """Retries, wide tasks and at-most-once through a crash, and requests that must be rejected."""
    stage.begin()
    client, (url, *_) = stage.pool.client, stage.pool.urls
    good = stage.tasks.command("batch", 10)
    invalid = client.submit(url, [good, stage.tasks.synthetic("no/such", 10)])
    stage.require("requests", invalid.status == 400, "an unknown lane gets 400")
    misspelt = client.submit(url, [stage.tasks.command("batch", 10, retrys=1)])
    stage.require("requests", misspelt.status == 400, "an unknown field gets 400")
    for flaw in ({"command": ["echo", "a\0b"]}, {"env": {"a=b": ""}}):
        unrunnable = client.submit(url, [stage.tasks.command("batch", 10) | flaw])
        stage.require("requests", unrunnable.status == 400, f"{flaw} gets 400")
    many = client.submit(url, [stage.tasks.synthetic("batch", 10) for _ in range(10_001)])
    stage.require("requests", many.status in (400, 413), "10,001 tasks are too many")
    stranger = replace(client, token="wrong").submit(url, [stage.tasks.command("batch", 10)])
    stage.require("requests", stranger.status == 401, "a wrong token gets 401")
    for round_number in range(2):
        stage.send([stage.tasks.command("batch", 100, 3, retries=n % 3) for n in range(12)])
        stage.send([stage.tasks.synthetic("web/ads", 200, slots=slots) for slots in (2, 3, 5, 8)])
        stage.send([stage.tasks.command("web/search", 3000, at_most_once=True) for _ in range(15)])
        stage.wait(2)
        if round_number:
            stage.pool.kill(*stage.pick(1))
        stage.wait(3)


@scenario(peers=4)
def endings(stage: Stage) -> None:
    """Commands leave stubborn children, and exit, time out, are cancelled or lose their peer."""
    stage.begin()

    def stubborn(sleep_ms: int, **options: Json) -> Json:
        return stage.tasks.command("batch", sleep_ms, work=STUBBORN_CHILD, **options)

    late = stage.foretell(stubborn(HOUR_MS, time_limit_ms=1000), "failed", reason="time limit")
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


def _beats(stage: Stage) -> list[Json]:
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
            foretell(make("batch", 0, cwd="/no/such"), "failed", exit_code=126, output="no/such"),
            foretell(make("batch", 0, work="kill -9 $$"), "failed", exit_code=137),
            *(make(lane, 100, work=probes) for lane in stage.lanes * 6),
        ]
    )
    stage.finish([flooded, *others])
    for url in stage.pool.urls:
        piece = stage.pool.client.get(url, f"/v1/tasks/{flooded}/output").reply
        head = base64.b64decode(piece.get("bytes", ""))[:6]
        stage.require("output", head == b"first\n", f"{url} gives the output's start: {head!r}")


@scenario(tree=SERIAL_TREE)
def priorities(stage: Stage) -> None:
    """A lane of one shard and one slot keeps its order, also when the whole pool restarts."""
    stage.found()
    for _ in range(30):
        priorities = [stage.rng.randint(-2, 2) for _ in range(4)]
        ids = stage.store([stage.tasks.synthetic("serial", 50, priority=p) for p in priorities])
    stage.require_cause(ids[0], "paused")
    stage.recorder.mark("ordered", lane="serial")
    stage.apply(with_settings(SERIAL_TREE, "serial", paused=False))
    stage.wait(2)
    stage.pool.kill(*stage.pool.peers)


@scenario(tree=PAIR_TREE)
def labels(stage: Stage) -> None:
    """Tasks wait for a busy label or for one that nobody has, and hold up no others."""
    *founders, latecomer = stage.pool.peers
    founders[0].options = ["--label", "gpu"]
    latecomer.options = ["--label", "rare"]
    stage.found(founders)
    make = stage.tasks.synthetic
    stage.load.keep_backlog("plain", 150, (300, 700))
    stage.wait(2)
    (rare,) = stage.store([make("special", 10, needs=["rare"])], founders[0])
    stage.finish(stage.store_promptly([make("special", 500, needs=["gpu"]) for _ in range(16)], 10))
    stage.require_cause(rare, "no_eligible_peer")
    job = f"{stage.tasks.prefix}crowd"
    stage.store([make("special", HOUR_MS, needs=["gpu"], job=job) for _ in range(10_000)])
    stage.wait(2)
    stage.finish(stage.store_promptly([make("special", 10) for _ in range(16)], 5))
    stage.ask("POST", "/v1/jobs/cancel", {"lane": "special", "job": job})
    latecomer.start()


@scenario(tree=PAIR_TREE)
def wide_tasks(stage: Stage) -> None:
    """Tasks that need a whole peer start on a pool full of small ones. One too wide just waits."""
    stage.found()
    make = stage.tasks.synthetic
    stage.load.keep_backlog("plain", 200, (300, 1000))
    stage.load.keep_backlog("special", 4, (300, 1000))
    (too_wide,) = stage.store([make("special", 10, slots=SLOTS + 1)])
    stage.wait(2)
    for _ in range(3):
        stage.finish(stage.store_promptly([make("special", 500, slots=SLOTS)], within_s=10))
    stage.require_cause(too_wide, "no_eligible_peer")
    stage.ask("POST", f"/v1/tasks/{too_wide}/cancel")
    stage.store([make("special", 500, slots=slots) for slots in range(2, SLOTS + 1)])
    stage.pool.kill(*stage.pick(1))
    stage.wait(3)


@scenario()
def job_from_shell(stage: Stage) -> None:
    """`allot submit --array` is run twice, and its failures rerun, while a peer is killed."""
    stage.found()
    stage.recorder.mark("unrecorded", lane="batch")
    stage.load.mix(["web/ads"])
    trace = stage.folder / "items"
    trace.touch()
    trace.chmod(0o666)
    script = f"""echo "$ALLOT_ITEM $ALLOT_TASK_ID" >>{trace}; [ "$ALLOT_ITEM" != 7 ]"""
    submit = ("submit", "--lane", "batch", "--job", "array", "--array", "0-499")
    stage.pool.kill(*stage.pick(1))
    for _ in range(2):
        sent = stage.pool.allot(*submit, "--", "sh", "-c", script)
        stage.require("jobs", sent.returncode == 0, f"allot submit works: {sent.stderr}")
        (victim,) = stage.pick(1)
        stage.pool.kill(victim)
        victim.start()
    waited = stage.pool.allot("job", "wait", "array")
    stage.require("jobs", waited.returncode == 1, f"one task fails the job: {waited.stderr}")
    stage.pool.allot("job", "rerun", "array", "--wait")
    items = Counter(int(line.split()[0]) for line in set(trace.read_text().splitlines()))
    wrong = (items - Counter([*range(500), 7])) + (Counter([*range(500), 7]) - items)
    stage.require("jobs", not wrong, f"each item is one task, and the failed one two: {wrong}")
    single = stage.pool.allot(
        "submit", "--lane", "batch", "--wait", "--", "sh", "-c", "echo hi; exit 3"
    )
    passed_on = (single.returncode, single.stdout) == (3, "hi\n")
    stage.require("jobs", passed_on, f"--wait passes on output and exit code: {single}")
