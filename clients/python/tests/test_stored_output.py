"""Long output is copied to the file store."""

import json
import unittest
from typing import Any

from .local_pool import PoolTestCase


class OutputCase(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}}"

    def read(self, *arguments: str) -> Any:
        return json.loads(self.allot(*arguments, "--json"))

    def print_and_lose_the_peer(self) -> str:
        words = ("--lane=a", "--key=long", "--", "seq", "5000")
        task_id = self.allot("submit", *words).strip()
        self.allot("submit", "--wait", *words)
        task = self.read("task", task_id)
        addresses = {peer["id"]: peer["address"] for peer in self.read("peers")["peers"]}
        plans = json.loads((self.folder / "allot/pool/pool.json").read_text())["peers"]
        indexes = {plan["address"]: plan["index"] for plan in plans}
        self.kill_peer(indexes[addresses[task["result"]["peer"]]])
        return task_id


class StoredOutput(OutputCase):
    def test_output_outlasts_its_peer(self) -> None:
        self.assertEqual(len(self.allot("logs", self.print_and_lose_the_peer()).split()), 5000)


class OwedOutput(OutputCase):
    @unittest.expectedFailure
    def test_output_from_an_outage_outlasts_its_peer(self) -> None:
        """N5, recheck-keep-7: a copy that is owed ends with its peer's process."""
        store = self.folder / "allot/pool/file-store"
        self.allot("submit", "--lane=a", "--wait", "--collect=made", "--", "touch", "made")
        away = store.rename(store.with_name("away"))
        task_id = self.print_and_lose_the_peer()
        away.rename(store)
        self.assertEqual(len(self.allot("logs", task_id).split()), 5000)
