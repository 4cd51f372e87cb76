"""More tasks than a record can hold. It gets only their job's counts, and the ledger's audits."""

import json
import random
from dataclasses import replace

from blackbox.client import Client
from blackbox.load import Load
from blackbox.timing import now

BATCH = 2000


class Flood:
    """Keeps about `backlog` tasks waiting in a lane, until the load's senders stop."""

    def __init__(self, load: Load, lane: str, backlog: int, sleep_ms: int) -> None:
        self.job = {"lane": lane, "job": "flood"}
        self.is_full = False
        self._urls = load.urls
        self._backlog = backlog
        self._batch = json.dumps({"tasks": [self.job | {"sleep_ms": sleep_ms}] * BATCH})
        load.client.recorder.mark("unrecorded", lane=lane)
        load.senders.add(f"count-{lane}", 0.2, self._count)
        # A request is as slow as its slowest shard, so a whole backlog may be on its way at once.
        for number in range(backlog // BATCH):
            load.senders.add(f"flood-{lane}-{number}", 0.3, self._top_up)

    def _count(self, client: Client, rng: random.Random) -> None:
        counts = client.get(rng.choice(self._urls), "/v1/jobs", **self.job)
        if counts.status == 200:
            self.is_full = sum(job["waiting"] for job in counts.reply["jobs"]) >= self._backlog

    def _top_up(self, client: Client, rng: random.Random) -> None:
        if not self.is_full:
            since = now()
            patient = replace(client, timeout_s=30)
            patient.exchange(rng.choice(self._urls), "POST", "/v1/tasks", self._batch)
            client.recorder.mark("offered", lane=self.job["lane"], since=since)
