"""Jobs of many tasks, and the command line that sends them."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from blackbox.rig.pool import HEAL_S
from blackbox.scenarios.stage import Stage, scenario
from blackbox.tasks import HOUR_MS
from blackbox.timing import wait_until

LINES = 3_000_000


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
    late = stage.ask(
        "POST", "/v1/tasks", {"tasks": [stage.tasks.synthetic("batch", 1, job=doomed)]}
    )
    (outcome,) = late.reply["tasks"]
    shut_out = (outcome["status"], outcome.get("error", {}).get("code")) == ("refused", "conflict")
    stage.require("jobs", shut_out, f"it then takes no new task: {outcome}")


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
    trace.write_text("")
    for _ in range(2):
        stage.pool.allot(
            "submit", "--lane", "batch", "--array", "008-010", "--wait", "--", "sh", "-c", script
        )
    ran = sorted(line.split()[0] for line in set(trace.read_text().splitlines()))
    twice = ran == sorted(["008", "009", "010"] * 2)
    stage.require("jobs", twice, f"a job with no name runs each time, with its zeros: {ran}")
    single = stage.pool.allot(
        "submit", "--lane", "batch", "--wait", "--", "sh", "-c", "echo hi; exit 3"
    )
    passed_on = (single.returncode, single.stdout) == (3, "hi\n")
    stage.require("jobs", passed_on, f"--wait passes on output and exit code: {single}")
    endless = ("submit", "--lane", "batch", "--key", "endless", "--sleep", "1h")
    stage.pool.allot("cancel", stage.pool.allot(*endless).stdout.strip())
    cancelled = stage.pool.allot(*endless, "--wait")
    stage.require("jobs", cancelled.returncode == 125, f"a cancelled one gives 125: {cancelled}")


@scenario(peers=4)
def whole_output(stage: Stage) -> None:
    """`submit --wait` passes on 22 MB in each stream, also if the task's peer dies halfway."""
    stage.found()
    stage.recorder.mark("unrecorded", lane="batch")
    stage.load.mix(["web/ads"])
    wait = ("submit", "--lane", "batch", "--wait")
    numbers = "".join(f"{number}\n" for number in range(1, LINES + 1))
    both = stage.pool.allot(*wait, "--", "sh", "-c", f"seq {LINES} >&2 & seq {LINES}; wait")
    whole = (both.returncode, both.stdout, both.stderr) == (0, numbers, numbers)
    stage.require("output", whole, f"both streams are whole: {both.stderr[-200:]}")
    piped = stage.pool.allot(*wait, "--stdin", "-", "--", "wc", "-l", stdin="a\nb\n")
    stage.require("output", piped.stdout == "2\n", f"a pipe is its input: {piped}")
    halfway = stage.folder / "halfway"
    halfway.touch()
    halfway.chmod(0o666)
    script = f"""seq {LINES // 2}; hostname >{halfway}; [ $ALLOT_ATTEMPT = 1 ] && sleep 100
        seq {LINES // 2 + 1} {LINES}"""
    with ThreadPoolExecutor() as threads:
        waiter = threads.submit(stage.pool.allot, *wait, "--", "sh", "-c", script)
        wait_until(halfway.read_text, HEAL_S)
        stage.pool.kill(*(p for p in stage.pool.peers if p.host == halfway.read_text().strip()))
        done = waiter.result()
    once = (done.returncode, done.stdout) == (0, numbers)
    stage.require("output", once, f"a pipe gets one copy: {len(done.stdout)} bytes, {done.stderr}")
