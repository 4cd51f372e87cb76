"""Grows the local pool while tasks wait for room, and shrinks it when they do not."""

import json
import os
import socket
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

MOST_WORKERS = 2
MACHINES: list[subprocess.Popen[bytes]] = []


def get(path: str) -> dict[str, Any]:
    url = os.environ["ALLOT_URL"].split(",")[0] + path
    headers = {"Authorization": "Bearer " + os.environ["ALLOT_TOKEN"]}
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as reply:
        return dict(json.load(reply))


def allot(*words: str) -> str:
    return subprocess.run(["allot", *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def rent(folder: Path) -> None:
    """Starts a worker on this machine. A rented one would get the same two files as it boots."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    stable = [peer["address"] for peer in get("/v1/peers")["peers"] if not peer.get("worker_only")]
    before = workers()
    command = ["allot", "peer", "--worker-only", "--slots", "4", "--join", ",".join(stable)]
    command += ["--join-token", f"{folder}/keys/token", "--ca", os.environ["ALLOT_CA"]]
    command += ["--data", f"{folder}/{port}", "--listen", f"127.0.0.1:{port}"]
    command += ["--hide", f"{folder}/keys"]
    MACHINES.append(subprocess.Popen(command))
    while workers() <= before:
        if MACHINES[-1].poll() is not None:
            raise SystemExit("the worker has exited")
        time.sleep(0.2)


def workers() -> set[str]:
    return {peer["id"] for peer in get("/v1/peers")["peers"] if peer.get("worker_only")}


def busy_peers() -> set[str]:
    return {task["peers"][-1] for task in get("/v1/tasks?state=running").get("tasks", [])}


def scale(folder: Path) -> bool:
    """Takes one step, and returns whether there may be more to do."""
    demand = get("/v1/demand")
    # The new workers are like the old peers, so they cannot help a shape that fits none.
    shapes = [shape for shape in demand.get("shapes", []) if shape["fits"]]
    waiting = any(shape["tasks"] for shape in shapes)
    fleet = workers()
    idle = fleet - busy_peers()
    if waiting and len(fleet) < MOST_WORKERS:
        rent(folder)
        print("workers:", len(fleet) + 1)
    elif idle and not shapes and not demand.get("unreachable_shards"):
        leaving = idle.pop()
        allot("drain", leaving, "--within", "30s")
        while leaving in workers():
            time.sleep(0.2)
        print("workers:", len(fleet) - 1)
    return waiting or bool(fleet)


if __name__ == "__main__":
    bounds = ["--lane", "batch", "--slots", "4", "--expires", "1d"]
    with tempfile.TemporaryDirectory() as temporary:
        token = Path(temporary, "keys", "token")
        token.parent.mkdir()
        token.touch(0o600)
        token.write_text(allot("token", "create", "autoscaler", "--worker", *bounds))
        try:
            while scale(Path(temporary)):
                time.sleep(1)
        finally:
            allot("token", "revoke", "autoscaler")
            for machine in MACHINES:
                machine.wait()
