"""Long output is copied to the file store."""

import json
from typing import Any

from .local_pool import PoolTestCase


class StoredOutput(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}}"

    def read(self, *arguments: str) -> Any:
        return json.loads(self.allot(*arguments, "--json"))

    def test_output_outlasts_its_peer(self) -> None:
        words = ("--lane=a", "--key=long", "--", "seq", "5000")
        task_id = self.allot("submit", *words).strip()
        self.allot("submit", "--wait", *words)
        task = self.read("task", task_id)
        addresses = {peer["id"]: peer["address"] for peer in self.read("peers")["peers"]}
        plans = json.loads((self.folder / "allot/pool/pool.json").read_text())["peers"]
        indexes = {plan["address"]: plan["index"] for plan in plans}
        self.kill_peer(indexes[addresses[task["result"]["peer"]]])
        self.assertEqual(len(self.allot("logs", task_id).split()), 5000)
