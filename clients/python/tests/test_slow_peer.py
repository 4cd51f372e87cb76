"""A peer that answers its clients, but says that it is slow."""

import threading
import unittest

from allot import Client, TaskRequest
from tests.fake_peer import FakePeer


class SlowPeerTest(unittest.TestCase):
    def test_a_call_that_it_holds_goes_to_another(self) -> None:
        held, released = threading.Event(), threading.Event()

        class Healthy(FakePeer):
            def do_GET(self) -> None:
                self.reply({})

            def do_POST(self) -> None:
                self.reply({"tasks": [{"key": k, "status": "duplicate"} for k in self.read_keys()]})

        class Slow(Healthy):
            says_slow = True

            def do_POST(self) -> None:
                held.set()
                released.wait(10)
                released.set()
                self.close_connection = True

        urls = f"http://{Slow.serve(self)},http://{Healthy.serve(self)}"
        self.addCleanup(released.set)
        while not held.is_set():
            Client(urls, "token").submit([TaskRequest("batch", sleep_ms=1)])
        self.assertFalse(released.is_set())
