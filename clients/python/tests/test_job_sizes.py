"""What the client tells the pool of a job that takes several requests."""

import json
import unittest

from allot import Client, TaskRequest
from tests.fake_peer import FakePeer


class JobSizesTest(unittest.TestCase):
    def test_each_request_says_how_large_the_whole_job_is(self) -> None:
        sizes: list[set[int]] = []

        class Peer(FakePeer):
            protocol_version = "HTTP/1.0"

            def do_POST(self) -> None:
                tasks = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["tasks"]
                sizes.append({task["job_size"] for task in tasks})
                self.reply({"tasks": [{"key": t["key"], "status": "accepted"} for t in tasks]})

        steps = [TaskRequest("batch", sleep_ms=1, job="j")] * 10_000
        twice = [TaskRequest("batch", sleep_ms=1, job="j", key="twice")] * 2
        Client(f"http://{Peer.serve(self)}", "token").submit(steps + twice)
        self.assertEqual(sizes, [{10_001}] * 2)
