"""A small lane's trickle, and other teams' floods."""

import itertools
import json
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from blackbox.surge.local import Caller

MOST_OPEN_REQUESTS = 1500


def spawn(work: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return thread


def spread(seconds: list[float]) -> str:
    """The median, p99 and most, in ms."""
    ranked = sorted(seconds) or [0]
    places = (len(ranked) // 2, int(0.99 * len(ranked)), -1)
    return "/".join(str(round(1000 * ranked[place])) for place in places)


@dataclass
class Sample:
    sent: float
    accepted: float | None = None
    started: float | None = None
    ended: float | None = None
    refusals: int = 0


class Trickle:
    """Sends twenty tasks of 1 ms in each second, and follows each to its result."""

    def __init__(self, caller: Caller, lane: str) -> None:
        self._caller = caller
        self._lane = lane
        self.samples: list[Sample] = []
        spawn(self._run)

    def _run(self) -> None:
        while True:
            spawn(self._one)
            time.sleep(0.05)

    def _one(self) -> None:
        sample = Sample(time.time())
        self.samples.append(sample)
        batch = {"tasks": [{"lane": self._lane, "key": uuid.uuid4().hex, "sleep_ms": 1}]}
        while not (id := self._caller.json("/v1/tasks", batch).get("tasks", [{}])[0].get("id")):
            sample.refusals += 1
            time.sleep(0.25)
        sample.accepted = time.time()
        while not (result := self._caller.json(f"/v1/tasks/{id}?wait=5s").get("result")):
            time.sleep(0.05)
        sample.started = result["started_at_ms"] / 1000
        sample.ended = time.time()

    def report(self, since: float, until: float) -> str:
        """What has not happened yet counts as happening now."""
        now = time.time()
        some = [sample for sample in self.samples if since <= sample.sent < until]
        return (
            f"accepted {spread([(s.accepted or now) - s.sent for s in some])}"
            f" started {spread([(s.started or now) - s.sent for s in some])}"
            f" result {spread([(s.ended or now) - s.sent for s in some])}"
            f" refusals {sum(s.refusals for s in some)} open {sum(not s.ended for s in some)}"
        )


class Flood:
    """Sends requests for each team in turn. In a task, @@ stands for the request's number."""

    def __init__(self, teams: dict[str, Caller], tasks: list[dict[str, object]]) -> None:
        self._teams = list(teams.items())
        self._size = len(tasks)
        batch = {"tasks": [task | {"lane": "##"} for task in tasks]}
        self._body = json.dumps(batch, separators=(",", ":")).encode()
        self._numbers = itertools.count()
        self._room = threading.Semaphore(MOST_OPEN_REQUESTS)
        self.counts: Counter[str] = Counter()
        self.answer_seconds: list[float] = []

    def _send(self, number: int) -> bool:
        lane, caller = self._teams[number % len(self._teams)]
        body = self._body.replace(b"@@", b"%d" % number).replace(b"##", lane.encode())
        began = time.time()
        status, text = caller.raw("/v1/tasks", body)
        self.answer_seconds.append(time.time() - began)
        self.counts.update(
            offered=self._size,
            accepted=text.count(b'"accepted"'),
            unknown=self._size if status == 0 else text.count(b'"unknown"'),
        )
        return status == 200

    def backlogs(self, requests_each: int) -> list[threading.Thread]:
        """Each team sends its requests one after another, and again after a refusal."""

        def send_all(numbers: list[int]) -> Callable[[], None]:
            def work() -> None:
                for number in numbers:
                    while not self._send(number):
                        time.sleep(1)

            return work

        count = len(self._teams)
        numbers = list(itertools.islice(self._numbers, count * requests_each))
        return [spawn(send_all(numbers[team::count])) for team in range(count)]

    def at_rate(self, tasks_a_second: float, seconds: float) -> None:
        """Keeps the rate whatever the answers."""

        def send_one() -> None:
            self._send(next(self._numbers))
            self._room.release()

        due = time.time()
        end = due + seconds
        while time.time() < end:
            if self._room.acquire(blocking=False):
                spawn(send_one)
            due += self._size / tasks_a_second
            time.sleep(max(0, due - time.time()))

    def take_report(self) -> str:
        counts, self.counts = self.counts, Counter()
        seconds, self.answer_seconds = self.answer_seconds, []
        return f"{dict(counts)} answered in {spread(seconds)}"
