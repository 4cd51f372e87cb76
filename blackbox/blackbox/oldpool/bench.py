"""The calls that the rows make, and the other lane whose waits they must not lengthen."""

import os
import subprocess
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlencode

from blackbox.record import Json
from blackbox.starts.figures import spread
from blackbox.starts.plain import PlainClient, Site

TEAMS = [f"team-{number}" for number in range(60)]
PAUSED = "paused"
PROBE = "probe"
PROBE_EVERY_S = 0.03
REST_S = 5
LIMIT_S = 60
SENDERS = 4
TASKS_PER_REQUEST = 500
# About what a user's shell exports.
VARIABLES = {f"V{number}": (uuid.uuid4().hex * 3)[:76] for number in range(50)}


class WrongAnswerError(Exception):
    pass


def expect(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        raise WrongAnswerError(f"{what}: {got!s:.300}, and not {wanted!s:.300}")


class Bench:
    def __init__(self, site: Site, token: str, folder: Path) -> None:
        self.client = PlainClient(site, token, LIMIT_S)
        self.folder = folder
        self._site = site
        self._token = token

    def new_client(self) -> PlainClient:
        return PlainClient(self._site, self._token, LIMIT_S)

    def set_retention(self, retention: str) -> None:
        lanes: Json = {lane: {"weight": 1} for lane in [*TEAMS, PROBE]}
        lanes[PAUSED] = {"weight": 1, "paused": True}
        self.client.call("PUT", "/v1/lanes?force=true", {"lanes": lanes, "retention": retention})

    def send(self, count: int, task: Callable[[int], Json]) -> None:
        def some(first: int) -> None:
            numbers = range(first, min(count, first + TASKS_PER_REQUEST))
            self.new_client().submit(list(map(task, numbers)))

        with ThreadPoolExecutor(SENDERS) as senders:
            list(senders.map(some, range(0, count, TASKS_PER_REQUEST)))

    def has_job(self, job: str) -> bool:
        try:
            return bool(self.client.call("GET", f"/v1/jobs/{job}"))
        except RuntimeError as failure:
            if ": 404 " in str(failure):
                return False
            raise

    def page(self, **query: object) -> Json:
        return self.client.call("GET", f"/v1/jobs?{urlencode(query)}")

    def jobs(self, **query: object) -> Iterator[Json]:
        while True:
            page = self.page(**query)
            yield from page["jobs"]
            if "next" not in page:
                return
            query["after"] = page["next"]

    def allot(self, words: str) -> str:
        own = {name: value for name, value in os.environ.items() if name.startswith("ALLOT_")}
        return subprocess.run(
            [os.environ["ALLOT"], *words.split()],
            env=own | VARIABLES | {"PATH": os.environ["PATH"], "HOME": str(self.folder)},
            cwd=self.folder,
            stdout=subprocess.PIPE,
            text=True,
            check=True,
        ).stdout

    def rest(self, name: str) -> None:
        with self.timed(name):
            time.sleep(REST_S)

    @contextmanager
    def timed(self, name: str, calls: int = 1) -> Iterator[None]:
        """Prints the seconds for each of so many calls."""
        done = threading.Event()
        with ThreadPoolExecutor(1) as thread:
            probing = thread.submit(self._probe, done)
            began = time.monotonic()
            try:
                yield
            finally:
                took = time.monotonic() - began
                done.set()
            waits = probing.result()
        print(f"{name:48} {took / calls:8.3f} s   {spread(waits) if waits else ''}", flush=True)

    def _probe(self, done: threading.Event) -> list[float]:
        client = self.new_client()
        waits = []
        while not done.wait(PROBE_EVERY_S):
            began = time.monotonic()
            [task] = client.submit([{"lane": PROBE, "key": uuid.uuid4().hex, "sleep_ms": 1}])
            state = client.call("GET", f"/v1/tasks/{task}?wait=50s")["state"]
            waits.append(time.monotonic() - began)
            expect("the other lane's task", state, "succeeded")
        return waits
