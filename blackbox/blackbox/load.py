"""The clients of a run, one thread each. They judge nothing: they only leave a record."""

import random
import threading
from collections import deque
from dataclasses import replace

from blackbox.client import Client, outcomes
from blackbox.crew import Crew
from blackbox.record import AUDITOR, Call, Json
from blackbox.tasks import Tasks, is_in_feed
from blackbox.timing import wait_until
from blackbox.tree import is_under

MOST_UNFINISHED = 1500
# Longer than any scenario's faults, and the healing after them.
PATIENCE_S = 240


def _with_one_lane_a_job(requests: list[Json]) -> list[list[Json]]:
    """The fewest requests in which no job's name is in two lanes."""
    places: dict[str, dict[str, int]] = {}
    groups: dict[int, list[Json]] = {0: []}
    for request in requests:
        lanes = places.setdefault(request["job"], {}) if "job" in request else {}
        groups.setdefault(lanes.setdefault(request["lane"], len(lanes)), []).append(request)
    return list(groups.values())


class Follower:
    """Follows the result feed with one cursor, through a random peer each time."""

    def __init__(self, urls: list[str], wanted: dict[str, str]) -> None:
        self._urls = urls
        self._query = {"wait": "200ms"} | wanted
        self.wanted = wanted
        self.seen: set[str] = set()

    def step(self, client: Client, rng: random.Random) -> None:
        call = client.get(rng.choice(self._urls), "/v1/results", **self._query)
        if call.status == 200:
            self.seen.update(task["id"] for task in call.reply["tasks"])
            self._query["after"] = call.reply["next"]


class Load:
    def __init__(
        self, client: Client, urls: list[str], tasks: Tasks, seed: int, only_lane: str = ""
    ) -> None:
        self.client = client
        self.urls = urls
        self.tasks = tasks
        self.senders = Crew(client, seed)
        self.watchers = Crew(client, seed)
        self._seed = seed
        self._feed_scope = {"lane": only_lane} if only_lane else {}
        self._lock = threading.Lock()
        self._stored: dict[str, Json] = {}
        self._ids: dict[str, str] = {}
        self._recent: deque[str] = deque(maxlen=100)
        self._in_doubt: dict[str, Json] = {}
        self._followers: list[Follower] = []
        # The keys of tasks whose end a scenario wants to see, and that nobody may cancel.
        self.spared: set[str] = set()

    def watch(self, lanes: list[str]) -> None:
        """Starts the clients that only observe, and the one that settles unknown outcomes."""
        self.follow("feed")
        self.follow("feed-of-lane", lane=lanes[-1].split("/")[0])
        self.follow("feed-of-job", job=self.tasks.jobs[0])
        self.watchers.add("resender", 0.05, self._resend)
        self.watchers.add("auditor", 0.7, self._audit)
        self.watchers.add("operator", 0.7, self._look)
        for index, url in enumerate(self.urls):
            self._watch_peer(index, url)

    def mix(self, lanes: list[str], cancel: bool = True) -> None:
        """Starts a submitter at each peer, and clients that repeat, clash and cancel."""
        for index, url in enumerate(self.urls):
            self._submit_at(index, url, lanes)
        self.senders.add("repeater", 0.2, self._repeat)
        if cancel:
            self.senders.add("canceller", 0.15, self._cancel)

    def keep_backlog(
        self,
        lane: str,
        count: int,
        lengths_ms: tuple[int, int],
        commands: bool = False,
        **options: Json,
    ) -> None:
        """Keeps `count` tasks unfinished in the lane."""
        make = self.tasks.command if commands else self.tasks.synthetic

        def top_up(client: Client, rng: random.Random) -> None:
            with self._lock:
                in_doubt = sum(request["lane"] == lane for request in self._in_doubt.values())
            missing = count - len(self.unfinished(lane)) - in_doubt
            tasks = [make(lane, rng.randint(*lengths_ms), **options) for _ in range(missing)]
            if tasks:
                self.send(client, rng.choice(self.urls), tasks)

        self.senders.add(f"backlog-{lane}", 0.15, top_up)

    def forget(self, lanes: list[str]) -> None:
        """Stops waiting for tasks that an operator gave up."""
        with self._lock:
            self._stored = {id: r for id, r in self._stored.items() if r["lane"] not in lanes}
            self._recent.clear()

    def follow(self, name: str, **wanted: str) -> None:
        self._followers.append(Follower(self.urls, self._feed_scope | wanted))
        self.watchers.add(name, 0.05, self._followers[-1].step)

    def send(self, client: Client, url: str, requests: list[Json]) -> Call:
        """Submits once. What is refused is dropped; what is unknown is sent again until stored.

        Jobs of one name in several lanes take a request each, and the last call is returned.
        """
        return [self._send(client, url, some) for some in _with_one_lane_a_job(requests)][-1]

    def _send(self, client: Client, url: str, requests: list[Json]) -> Call:
        call = client.submit(url, requests)
        with self._lock:
            for request, outcome in zip(requests, outcomes(call), strict=True):
                if outcome["status"] in ("accepted", "duplicate"):
                    self._stored[outcome["id"]] = request
                    self._ids[request["key"]] = outcome["id"]
                    self._recent.append(outcome["id"])
                    self._in_doubt.pop(request["key"], None)
                elif outcome["status"] == "unknown":
                    self._in_doubt[request["key"]] = request
        return call

    def insist(self, client: Client, rng: random.Random, requests: list[Json]) -> list[str]:
        """Sends until every task is stored, also after a refusal, and gives their ids."""

        def stored() -> bool:
            if missing := [request for request in requests if request["key"] not in self._ids]:
                self.send(client, rng.choice(self.urls), missing)
            return not missing

        if not wait_until(stored, PATIENCE_S):
            raise TimeoutError(f"{requests[0]['key']} was not stored within {PATIENCE_S} s")
        return [self._ids[request["key"]] for request in requests]

    def has_ended(self, id: str) -> bool:
        return id in self._followers[0].seen

    def stored(self) -> dict[str, Json]:
        with self._lock:
            return dict(self._stored)

    def unfinished(self, lane: str = "") -> set[str]:
        ids = {id for id, request in self.stored().items() if is_under(request["lane"], lane)}
        return ids - self._followers[0].seen

    def is_sure(self) -> bool:
        return not self._in_doubt

    def is_settled(self) -> bool:
        return self.is_sure() and not any(
            id not in follower.seen and is_in_feed(request, follower.wanted)
            for id, request in self.stored().items()
            for follower in self._followers
        )

    def finish(self, limit_s: float) -> None:
        """Stops sending, waits for every result, and takes the closing reads and audits."""
        self.senders.stop()
        self.follow("feed-replay")
        self.follow("feed-replay-of-job", job=self.tasks.jobs[1])
        self.client.recorder.expect(
            "recovery", wait_until(self.is_settled, limit_s), f"all work ends within {limit_s} s"
        )
        rng = random.Random(self._seed)
        ids = sorted(self.stored())
        for id in sorted(self.unfinished())[:5] + rng.sample(ids, min(len(ids), 100)):
            self.client.get(rng.choice(self.urls), f"/v1/tasks/{id}")
        self.watchers.stop()
        for url in self.urls:
            self.client.named(AUDITOR).get(url, "/v1/ledger")
            self.client.named(AUDITOR).get(url, "/metrics")
            self.client.get(url, "/v1/status")
        self.client.named(AUDITOR).get(rng.choice(self.urls), "/v1/jobs")
        self.client.named(AUDITOR).get(rng.choice(self.urls), "/v1/usage")
        for by in ("lane", "job", "submitter"):
            self.client.named(AUDITOR).get(rng.choice(self.urls), "/v1/charges", by=by)
        self._list_tasks(rng)

    def _list_tasks(self, rng: random.Random) -> None:
        """Reads each page through another peer."""
        query = {"limit": "500"} | self._feed_scope
        while True:
            call = self.client.named(AUDITOR).get(rng.choice(self.urls), "/v1/tasks", **query)
            if "next" not in call.reply:
                return
            query = query | {"after": call.reply["next"]}

    def _submit_at(self, index: int, url: str, lanes: list[str]) -> None:
        def submit(client: Client, rng: random.Random) -> None:
            if len(self._stored) - len(self._followers[0].seen) < MOST_UNFINISHED:
                count = rng.randint(1, 4)
                requests = [self.tasks.any(rng.choice(lanes), rng) for _ in range(count)]
                self.send(client, url, requests)
                if rng.random() < 0.05:
                    self._race(client, rng, self.tasks.any(rng.choice(lanes), rng))

        self.senders.add(f"submitter-{index}", 0.75 / len(self.urls), submit)

    def _race(self, client: Client, rng: random.Random, request: Json) -> None:
        """Sends one new key through two peers at once."""
        rival = threading.Thread(target=self.send, args=(client, rng.choice(self.urls), [request]))
        rival.start()
        self.send(client, rng.choice(self.urls), [request])
        rival.join()

    def _watch_peer(self, index: int, url: str) -> None:
        def members(client: Client, _: random.Random) -> None:
            client.get(url, "/v1/peers")

        def read(client: Client, rng: random.Random) -> None:
            if id := self._recent_id(rng):
                client.get(url, f"/v1/tasks/{id}")

        self.watchers.add(f"members-{index}", 0.3, members)
        self.watchers.add(f"reader-{index}", 0.06, read)

    def _recent_id(self, rng: random.Random) -> str | None:
        with self._lock:
            newest = list(self._recent)[-rng.choice([3, 20, 100]) :]
        return rng.choice(newest) if newest else None

    def _resend(self, client: Client, rng: random.Random) -> None:
        with self._lock:
            requests = list(self._in_doubt.values())
        if requests:
            self.send(client, rng.choice(self.urls), rng.sample(requests, min(len(requests), 200)))

    def _audit(self, client: Client, rng: random.Random) -> None:
        client.get(rng.choice(self.urls), "/v1/ledger")

    def _look(self, client: Client, rng: random.Random) -> None:
        client.get(rng.choice(self.urls), "/v1/status")

    def _repeat(self, client: Client, rng: random.Random) -> None:
        stored = list(self.stored().values())
        if stored:
            request = rng.choice(stored)
            clash = {"lane": request["lane"], "key": request["key"], "sleep_ms": 7}
            client.submit(rng.choice(self.urls), [rng.choice([request, clash])])

    def _cancel(self, client: Client, rng: random.Random) -> None:
        id = self._recent_id(rng)
        if id and self.stored()[id]["key"] not in self.spared:
            replace(client, timeout_s=2).call(
                rng.choice(self.urls), "POST", f"/v1/tasks/{id}/cancel"
            )
