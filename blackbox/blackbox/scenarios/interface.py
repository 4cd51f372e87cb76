"""What the HTTP interface takes, and what it turns down."""

from dataclasses import replace
from statistics import median

from blackbox.metrics import series
from blackbox.scenarios.stage import Stage, scenario
from blackbox.timing import wait_until
from blackbox.tree import with_settings

MOST_BODY_BYTES = 16 << 20
HELD_TREE = {"lanes": {"held": {"weight": 1, "paused": True}}}
HELD_TASKS = 15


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


@scenario(peers=3)
def bad_requests(stage: Stage) -> None:
    """Requests that are malformed or too large get the documented error, and store nothing."""
    stage.begin()
    task = f'"lane": "batch", "key": "{stage.tasks.prefix}malformed"'
    submit = "POST /v1/tasks"
    for request, text, status, cause in (
        (submit, f'{{"tasks": [{{{task}, "sleep_ms": "5"}}]}}', 400, "sleep_ms"),
        (submit, f'{{"tasks": [{{{task}, "sleep_ms": 5, "sleep_ms": 6}}]}}', 400, "sleep_ms"),
        (submit, f'{{"tasks": [{{{task}, "sleep_ms": 5}}', 400, "JSON"),
        (submit, f'{{"tasks": [{{{task}}}]}}', 400, "command"),
        (submit, '{"tasks": [{"lane": "web", "sleep_ms": 5}]}', 400, "web"),
        (submit, " " * (MOST_BODY_BYTES + 1), 413, "16 MiB"),
        ("GET /v1/results?lanes=batch", None, 400, "lanes"),
        ("GET /v1/results?lane=batch&lane=web", None, 400, "lane"),
        ("GET /v1/results?wait=soon", None, 400, "wait"),
        ("GET /v1/results?after=nonsense", None, 400, "after"),
        ("GET /v1/tasks/nonsense", None, 404, "nonsense"),
        ("GET /v1/nonsense", None, 404, "nonsense"),
        ("DELETE /v1/peers", None, 405, "GET"),
    ):
        method, target = request.split()
        answer = stage.pool.client.exchange(stage.pick(1)[0].url, method, target, text)
        named = cause in answer.reply.get("error", {}).get("message", "")
        what = f"{request} gets {status}, and names {cause}: {answer}"
        stage.require("requests", answer.status == status and named, what)


@scenario(peers=3)
def https(stage: Stage) -> None:
    """Off loopback, clients that trust `allot cert` are served through a restart, and no others."""
    stage.pool.leave_loopback()
    stage.begin()
    url = stage.pool.urls[0]
    for client, target in (
        (replace(stage.pool.client, tls=None), url),
        (stage.pool.client, url.replace("https:", "http:")),
    ):
        answer = client.exchange(target, "GET", "/healthz")
        stage.require("tls", answer.status != 200, f"{target} needs the certificate: {answer}")
    stage.pool.kill(*stage.pool.peers)
    stage.pool.heal()
    stage.wait(2)


@scenario(peers=3, tree=HELD_TREE)
def reports(stage: Stage) -> None:
    """Status, metrics, waits and held replies follow tasks that wait 3 s and then run for 3 s."""
    stage.found()
    ids = stage.store([stage.tasks.synthetic("held", 3000) for _ in range(HELD_TASKS)])
    released = with_settings(HELD_TREE, "held", paused=False)
    preview = stage.ask("POST", "/v1/lanes/preview", released)
    stage.require("lanes", preview.status == 200, f"a preview answers: {preview.reply}")
    early = stage.ask("GET", f"/v1/tasks/{ids[0]}", wait="3s")
    held = early.answered - early.sent >= 2.99 and early.reply["state"] == "waiting"
    stage.require("reports", held, f"the reply is held, and the preview changed nothing: {early}")
    _require_load(stage, running=0, waiting=HELD_TASKS)
    stage.apply(released)
    _require_load(stage, running=HELD_TASKS, waiting=0)
    tasks = [stage.ask("GET", f"/v1/tasks/{id}", wait="50s") for id in ids]
    prompt = all("result" in call.reply and call.answered - call.sent < 10 for call in tasks)
    stage.require("reports", prompt, "a held reply comes with the result")
    waited_ms = median(
        c.reply["result"]["started_at_ms"] - c.reply["accepted_at_ms"] for c in tasks
    )
    (lane,) = stage.ask("GET", "/v1/waits").reply["lanes"]
    rounded_up = lane["starts"] == HELD_TASKS and 0.9 * waited_ms <= lane["p50_ms"] <= 2 * waited_ms
    stage.require("reports", rounded_up, f"the median wait was {waited_ms} ms: {lane}")


def _require_load(stage: Stage, running: int, waiting: int) -> None:
    """Owners may need a moment to tell the others."""

    def shown() -> list[tuple[float, float]]:
        (lane,) = stage.ask("GET", "/v1/status").reply["lanes"]
        scrapes = [stage.pool.client.get(url, "/metrics") for url in stage.pool.urls]
        slots, tasks = (
            sum(value for scrape in scrapes for _, value in series(scrape, name))
            for name in ("allot_lane_running_slots", "allot_lane_waiting_tasks")
        )
        return [(lane["running"], lane["waiting"]), (slots, tasks)]

    agree = wait_until(lambda: set(shown()) == {(running, waiting)}, 2.5)
    stage.require("reports", agree, f"{running} run and {waiting} wait: {shown()}")
