"""Grows the local pool while tasks wait for room, and shrinks it when they do not."""

import json
import os
import subprocess
import time
import urllib.request
from typing import Any

MOST_WORKERS = 2


def get(path: str) -> dict[str, Any]:
    url = os.environ["ALLOT_URL"].split(",")[0] + path
    headers = {"Authorization": "Bearer " + os.environ["ALLOT_TOKEN"]}
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as reply:
        return dict(json.load(reply))


def allot(*words: str) -> None:
    subprocess.run(["allot", *words], check=True, stdout=subprocess.DEVNULL)


def workers() -> set[str]:
    return {peer["id"] for peer in get("/v1/peers")["peers"] if peer.get("worker_only")}


def busy_peers() -> set[str]:
    return {task["peers"][-1] for task in get("/v1/tasks?state=running").get("tasks", [])}


def scale() -> bool:
    """Takes one step, and returns whether there may be more to do."""
    demand = get("/v1/demand")
    # The new workers are like the old peers, so they cannot help a shape that fits none.
    shapes = [shape for shape in demand.get("shapes", []) if shape["fits"]]
    waiting = any(shape["tasks"] for shape in shapes)
    fleet = workers()
    idle = fleet - busy_peers()
    if waiting and len(fleet) < MOST_WORKERS:
        allot("up", "--workers", str(len(fleet) + 1))
        print("workers:", len(fleet) + 1)
    elif idle and not shapes and not demand.get("unreachable_shards"):
        leaving = idle.pop()
        allot("drain", leaving, "--within", "30s")
        while leaving in workers():
            time.sleep(0.2)
        print("workers:", len(fleet) - 1)
    return waiting or bool(fleet)


if __name__ == "__main__":
    while scale():
        time.sleep(1)
