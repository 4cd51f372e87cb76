"""Jobs of many tasks."""

from collections import Counter

from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import HOUR_MS
from blackbox.timing import wait_until


@scenario()
def jobs(stage: Stage) -> None:
    """A job of hour-long tasks is cancelled as a peer dies. A second job must be left alone."""
    stage.begin()
    doomed, spared = (f"{stage.tasks.prefix}{name}" for name in ("doomed", "spared"))
    requests = [stage.tasks.command("batch", HOUR_MS, job=doomed) for _ in range(200)]
    requests += [stage.tasks.synthetic("batch", 50, job=spared) for _ in range(100)]
    stage.send(requests)
    stage.wait(2)
    wait_until(stage.load.is_sure, HEAL_S)
    (victim,) = stage.pick(1)
    stage.pool.kill(victim)
    url, body = stage.pool.others(victim)[0].url, {"lane": "batch", "job": doomed}
    cancelled = wait_until(
        lambda: stage.pool.client.call(url, "POST", "/v1/jobs/cancel", body).status == 200, HEAL_S
    )
    stage.require("jobs", cancelled, "the job can be cancelled")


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
    endless = ("submit", "--lane", "batch", "--key", "endless", "--sleep", "1h")
    stage.pool.allot("cancel", stage.pool.allot(*endless).stdout.strip())
    cancelled = stage.pool.allot(*endless, "--wait")
    stage.require("jobs", cancelled.returncode == 125, f"a cancelled one gives 125: {cancelled}")
