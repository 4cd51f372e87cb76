"""A result says truly where its long output is."""

import hashlib
import json
import subprocess
import time
from typing import Any
from unittest import expectedFailure

from allot import LongOutput, TaskRequest

from .local_pool import PoolTestCase
from .test_executor import wait_until

PRINTED = "".join(f"{row}\n" for row in range(1, 5001)).encode()
DIGEST = hashlib.sha256(PRINTED).hexdigest()


class OutputCase(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}, spot: {weight: 1, lost_after: 0s}}"

    def setUp(self) -> None:
        super().setUp()
        self.store = self.folder / "allot/pool/file-store"
        self.allot("submit", "--lane=a", "--wait", "--collect=made", "--", "touch", "made")

    def read(self, *arguments: str) -> Any:
        return json.loads(self.allot(*arguments, "--json"))

    def print_to(self, place: Any) -> str:
        task = self.client.wait(self.client.run(TaskRequest("a", command=["seq", "5000"])).id)
        assert task.result
        self.assertEqual(task.result.long_output, LongOutput(len(PRINTED), place, DIGEST))
        self.assertIsNone(task.result.long_stderr)
        return task.id

    def index_of_peer(self, task_id: str) -> int:
        addresses = {peer["id"]: peer["address"] for peer in self.read("peers")["peers"]}
        plans = json.loads((self.folder / "allot/pool/pool.json").read_text())["peers"]
        indexes = {plan["address"]: int(plan["index"]) for plan in plans}
        task = self.read("task", task_id)
        return indexes[addresses[task["result"]["peer"] if "result" in task else task["peers"][-1]]]


class StoredOutput(OutputCase):
    def test_output_outlasts_its_peer(self) -> None:
        task_id = self.print_to("store")
        self.assertIn("in the file store", self.allot("task", task_id))
        self.kill_peer(self.index_of_peer(task_id))
        self.assertEqual(self.allot("logs", task_id).encode(), PRINTED)


class OwedOutput(OutputCase):
    def test_output_from_an_outage_is_said_to_be_on_its_peer_which_owes_it_after_a_crash(
        self,
    ) -> None:
        away = self.store.rename(self.store.with_name("away"))
        task_id = self.print_to("peer")
        self.assertIn("not in the file store", self.allot("task", task_id))
        index = self.index_of_peer(task_id)
        self.kill_peer(index)
        away.rename(self.store)
        time.sleep(1)
        self.allot("up")

        deadline = time.monotonic() + 60
        while not any(self.store.glob(f"lanes/*/output/*{DIGEST}*")):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        self.kill_peer(index)
        self.assertEqual(self.allot("logs", task_id).encode(), PRINTED)


class LostOutput(OutputCase):
    def test_output_from_an_outage_outlasts_its_peers_disk(self) -> None:
        away = self.store.rename(self.store.with_name("away"))
        task_id = self.client.run(TaskRequest("a", command=["seq", "5000"])).id
        self.kill_peer(self.index_of_peer(task_id))
        away.rename(self.store)
        self.assertEqual(self.allot("logs", task_id).encode(), PRINTED)

    @expectedFailure  # Q1: nothing is copied while an attempt runs.
    def test_output_of_a_running_attempt_outlasts_its_peers_disk(self) -> None:
        command = ["sh", "-c", "seq 5000; exec sleep 600"]
        [sent] = self.client.submit([TaskRequest("spot", command, at_most_once=True)])
        task_id = str(sent.id)
        wait_until(lambda: self.client.task(task_id).state == "running")
        wait_until(lambda: self.allot("logs", task_id).encode() == PRINTED)
        self.kill_peer(self.index_of_peer(task_id))
        self.client.wait(task_id)
        # Nobody knows whether it had printed more.
        with self.assertRaises(subprocess.CalledProcessError) as cut:
            self.allot("logs", task_id)
        self.assertEqual(cut.exception.output.encode(), PRINTED)

    def test_brief_output_outlasts_a_crash_that_ends_its_task(self) -> None:
        command = ["sh", "-c", "echo begun; exec sleep 600"]
        [sent] = self.client.submit([TaskRequest("a", command, at_most_once=True, suspend=False)])
        assert sent.id
        wait_until(lambda: self.client.task(str(sent.id)).state == "running")
        wait_until(lambda: self.allot("logs", str(sent.id)))
        self.kill_peer(self.index_of_peer(sent.id))
        self.allot("up")
        self.client.wait(sent.id)
        # Nobody knows whether it had printed more.
        with self.assertRaises(subprocess.CalledProcessError) as cut:
            self.allot("logs", sent.id)
        self.assertEqual(cut.exception.output, "begun\n")
