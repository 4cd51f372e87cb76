"""What the HTTP interface takes, and what it turns down."""

from dataclasses import replace

from blackbox.scenarios.stage import Stage, scenario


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
