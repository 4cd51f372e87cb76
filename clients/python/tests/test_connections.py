"""Silent peers and kept connections. A socket that nobody accepts on is like a paused peer."""

import os
import socket
import threading
import unittest
from collections.abc import Callable
from unittest import mock

from allot import Client, TaskRequest
from tests.fake_peer import FakePeer

TASK = TaskRequest("batch", sleep_ms=1)
# Shorter than the wait for a reply, so that waiting that out fails the call.
PATIENCE_S = 14


class ConnectionsTest(unittest.TestCase):
    def serve(self, probes_before_accepting: int = 0) -> str:
        """Accepts every task, and answers a GET with the port that it came from."""
        self.keys: list[str] = []
        keys, probes = self.keys, threading.Semaphore(0)

        class Peer(FakePeer):
            def do_GET(self) -> None:
                self.reply({"port": self.client_address[1], "revision": 7})
                probes.release()

            def do_DELETE(self) -> None:
                keys.append(self.path)
                self.reply({})

            def do_POST(self) -> None:
                [key] = self.read_keys()
                keys.append(key)
                for _ in range(probes_before_accepting):
                    probes.acquire()
                self.reply({"tasks": [{"key": key, "status": "accepted"}]})

        return Peer.serve(self)

    def left_with_a_paused_peer(self, call: Callable[[Client], object]) -> list[str]:
        """A client starts at a random peer, so this calls until one has met the paused one."""
        healthy = self.serve()
        requests: list[str] = []
        with socket.create_server(("127.0.0.1", 0)) as paused:
            paused.setblocking(False)
            urls = [f"127.0.0.1:{paused.getsockname()[1]}", healthy]
            while not requests:
                call(Client(urls, "token", patience_s=PATIENCE_S))
                requests = drain(paused)
        return requests

    def test_a_submission_leaves_a_silent_peer_with_its_key(self) -> None:
        left = self.left_with_a_paused_peer(lambda c: self.assertTrue(c.submit([TASK])[0].stored))
        self.assertIn(self.keys[-1], left[0])

    def test_it_leaves_a_silent_peer_for_one_that_has_just_answered(self) -> None:
        with (
            socket.create_server(("127.0.0.1", 0)) as first,
            socket.create_server(("127.0.0.1", 0)) as second,
            mock.patch("allot._scouts.CHANCE.randrange", return_value=0),
        ):
            urls = [f"127.0.0.1:{paused.getsockname()[1]}" for paused in (first, second)]
            [outcome] = Client([*urls, self.serve()], "token").submit([TASK])
            with second.accept()[0] as connection:
                self.assertEqual(connection.recv(12), b"GET /healthz")
        self.assertTrue(outcome.stored)

    def test_a_change_is_not_left_with_a_silent_peer_to_apply_later(self) -> None:
        left = self.left_with_a_paused_peer(lambda client: client.revoke_token("team"))
        self.assertEqual({request.split()[0] for request in left}, {"GET"})
        self.assertEqual(self.keys[-1], "/v1/tokens/team?revision=7")

    def test_a_call_goes_through_when_python_starts_no_more_threads(self) -> None:
        start = threading.Thread.start

        def only_for_the_peer(thread: threading.Thread) -> None:
            if thread.name.startswith("allot-"):
                raise RuntimeError("can't create new thread at interpreter shutdown")
            start(thread)

        with mock.patch.object(threading.Thread, "start", only_for_the_peer):
            [outcome] = Client([self.serve()] * 2, "token").submit([TASK])
        self.assertTrue(outcome.stored)

    def test_a_slow_peer_that_answers_probes_is_waited_for(self) -> None:
        [outcome] = Client([self.serve(probes_before_accepting=2)] * 2, "token").submit([TASK])
        self.assertEqual((outcome.status, len(self.keys)), ("accepted", 1))

    def test_a_connection_is_kept_but_not_shared_with_a_forked_process(self) -> None:
        client = Client(self.serve(), "token")
        port = client.status()["port"]
        child = os.fork()
        if child == 0:
            os._exit(client.status()["port"] == port)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(client.status()["port"], port)


def drain(listener: socket.socket) -> list[str]:
    requests = []
    try:
        while True:
            connection, _ = listener.accept()
            with connection, connection.makefile() as text:
                requests.append(text.read())
    except BlockingIOError:
        return requests
