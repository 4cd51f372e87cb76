"""Clients whose commands are witnesses: long tasks, tasks on several machines, and pipelines."""

import base64
import itertools
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from blackbox.client import Client
from blackbox.load import PATIENCE_S, Load
from blackbox.record import Json
from blackbox.tasks import is_witness
from blackbox.timing import wait_until


class Teams:
    """Like `Load`, they judge nothing. Unlike its clients, they send again what is refused."""

    def __init__(self, load: Load, lanes: list[str]) -> None:
        self._load = load
        self._tasks = load.tasks
        self._lanes = lanes
        self._numbers = itertools.count()
        self._kept: list[str] = []

    def keep(
        self, name: str, count: int, seconds: tuple[float, float], *kinds: dict[str, Json]
    ) -> None:
        """Keeps `count` witnesses unfinished. Each has the options of one of the `kinds`."""
        ids: list[str] = []

        def draw(rng: random.Random) -> Json:
            options: Json = {"lane": rng.choice(self._lanes), "at_most_once": rng.random() < 0.3}
            code, options = rng.choice([0, 0, 0, 3]), options | rng.choice(kinds or [{}])
            request = self._tasks.witness(seconds=rng.uniform(*seconds), exit_code=code, **options)
            self._load.spared.add(request["key"])
            return request

        def top_up(client: Client, rng: random.Random) -> None:
            ids[:] = itertools.filterfalse(self._load.has_ended, ids)
            new = self._load.insist(client, rng, [draw(rng) for _ in range(count - len(ids))])
            ids.extend(new)
            self._kept.extend(new)

        self._load.senders.add(name, 0.5, top_up)

    def meddle(self) -> None:
        """Reads the kept tasks and their output, and cancels a few."""

        def read(client: Client, rng: random.Random) -> None:
            for id in self._unfinished(rng):
                path = rng.choice([f"/v1/tasks/{id}", f"/v1/tasks/{id}/output"])
                client.get(rng.choice(self._load.urls), path)

        def cancel(client: Client, rng: random.Random) -> None:
            for id in self._unfinished(rng):
                client.call(rng.choice(self._load.urls), "POST", f"/v1/tasks/{id}/cancel")

        self._load.senders.add("peeker", 0.1, read)
        self._load.senders.add("spoiler", 10, cancel)

    def send_pipelines(self, count: int) -> None:
        for index in range(count):
            self._load.senders.add(f"pipelines-{index}", 1.5, self._pipeline)

    def fetch(self, client: Client, rng: random.Random) -> None:
        """Reads the output and the files of each witness that ran to its end."""

        def fetch_one(id: str, url: str) -> None:
            task = client.get(url, f"/v1/tasks/{id}", wait="1s").reply
            if task.get("state") not in ("succeeded", "failed"):
                return
            fetcher, offset = replace(client, actor="fetcher", timeout_s=30), 0
            while True:
                piece = fetcher.get(url, f"/v1/tasks/{id}/output", offset=str(offset)).reply
                if piece.get("ended", True) or not piece["bytes"]:
                    break
                offset += len(base64.b64decode(piece["bytes"]))
            if files := task["result"].get("files"):
                fetcher.get(url, f"/v1/files/sets/{files}", lane=task["lane"])

        ids = [id for id, request in self._load.stored().items() if is_witness(request)]
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(fetch_one, ids, rng.choices(self._load.urls, k=len(ids))))

    def _unfinished(self, rng: random.Random) -> list[str]:
        """One of them, if there is any."""
        ids = list(itertools.filterfalse(self._load.has_ended, self._kept))
        return rng.sample(ids, min(1, len(ids)))

    def _job(self, lane: str, name: str, seconds: list[float], **options: Json) -> list[Json]:
        options |= {"job": name, "job_size": len(seconds)}
        return [
            self._tasks.witness(lane, length, key=f"{name}:{item}", **options)
            for item, length in enumerate(seconds, start=1)
        ]

    def _pipeline(self, client: Client, rng: random.Random) -> None:
        """A job comes in two halves, with followers of each kind between them."""
        lane, name = rng.choice(self._lanes), f"{self._tasks.prefix}line{next(self._numbers)}"
        size, fate = rng.randint(3, 8), rng.choice(["run", "run", "fail", "hold", "cancel"])
        limit: Json = rng.choice([{}, {"max_running": 1}, {"max_running": 2}])
        seconds = [rng.uniform(0.1, 1.5) for _ in range(size)]
        first = self._job(lane, name, seconds, at_most_once=rng.random() < 0.2, **limit)
        if fate == "fail":
            rng.choice(first)["env"]["EXIT_CODE"] = "3"
        followers = [
            *self._job(lane, f"{name}-all", [0.1], after=[name], input_from=[{"job": name}]),
            *self._job(lane, f"{name}-each", [0.1] * size, after_each=name),
            *self._job(rng.choice(self._lanes), f"{name}-any", [0.1], after_any=[name]),
            *self._job(rng.choice(self._lanes), f"{name}-else", [0.1], after_failure=[name]),
        ]
        self._load.spared.update(request["key"] for request in followers)
        ids = self._load.insist(client, rng, first[: size // 2])
        behind = self._load.insist(client, rng, followers)
        self._read_job(client, rng, lane, name, rng.uniform(0, 3), lambda: False)
        ids += self._load.insist(client, rng, first[size // 2 :])
        job = {"lane": lane, "job": name}
        if fate in ("hold", "cancel"):
            order = ("cancel", job) if fate == "cancel" else ("change", job | {"held": True})
            self._order(client, rng, *order)
            for id in ids:
                client.get(rng.choice(self._load.urls), f"/v1/tasks/{id}")
        if fate == "hold":
            time.sleep(rng.uniform(1, 8))
            self._order(client, rng, "change", job | {"held": False})
        self._read_job(
            client,
            rng,
            lane,
            name,
            PATIENCE_S,
            lambda: all(map(self._load.has_ended, ids + behind)),
        )

    def _read_job(
        self,
        client: Client,
        rng: random.Random,
        lane: str,
        name: str,
        limit_s: float,
        is_enough: Callable[[], bool],
    ) -> None:
        def read() -> bool:
            client.get(rng.choice(self._load.urls), "/v1/jobs", lane=lane, job=name)
            return is_enough()

        wait_until(read, limit_s)

    def _order(self, client: Client, rng: random.Random, verb: str, body: Json) -> None:
        """Names one revision in every try, as the manual says, until that is overtaken."""
        hasty, seen = replace(client, timeout_s=2), dict[str, str]()

        def done() -> bool:
            url = rng.choice(self._load.urls)
            if not seen:
                read = hasty.get(url, "/v1/jobs/revision", lane=body["lane"], job=body["job"])
                seen.update(read.reply if read.status == 200 else {})
                return False
            status = hasty.call(url, "POST", f"/v1/jobs/{verb}", body, dict(seen)).status
            if status == 412:
                seen.clear()
            return status == 200

        if not wait_until(done, PATIENCE_S):
            raise TimeoutError(f"{verb} {body} was not done within {PATIENCE_S} s")
