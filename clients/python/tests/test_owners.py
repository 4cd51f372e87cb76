"""Single tasks go to the peer that a reply has named as their owner."""

import unittest
from typing import ClassVar

from allot import Client, TaskRequest
from allot._owners import Owners, place_of
from allot._scouts import Scouts
from tests.fake_peer import FakePeer

TASK = TaskRequest("batch", sleep_ms=1)


class Accepting(FakePeer):
    keys: ClassVar[list[str]]
    hangs_up = False

    def do_GET(self) -> None:
        self.reply({})

    def do_POST(self) -> None:
        [key] = self.read_keys()
        self.keys.append(key)
        if self.hangs_up:
            self.close_connection = True
        else:
            self.reply({"tasks": [{"key": key, "status": "accepted"}]})


class OwnersTest(unittest.TestCase):
    def test_a_task_goes_to_its_owner_and_back_with_its_key_if_that_fails(self) -> None:
        class Gateway(Accepting):
            keys: ClassVar[list[str]] = []

        class Owner(Accepting):
            keys: ClassVar[list[str]] = []

        urls = [f"http://{Gateway.serve(self)}", f"http://{Owner.serve(self)}"]
        Gateway.names_owner = f"0/1 {urls[1]}"
        # A client starts at a random peer.
        while not Gateway.keys:
            client = Client(urls, "token")
            client.submit([TASK])
        Owner.keys.clear()
        while not Owner.keys:
            client.submit([TASK])

        Owner.hangs_up = True
        [outcome] = client.submit([TASK])

        self.assertEqual(outcome.status, "accepted")
        self.assertEqual([Owner.keys[-1], Gateway.keys[-1]], [outcome.key] * 2)

    def test_the_token_goes_to_no_stranger_that_a_reply_names(self) -> None:
        owners = Owners({}, "token", None, Scouts())
        for scheme in ("http", "https"):
            self.assertIsNone(owners._trusted(f"{scheme}://{Accepting.serve(self)}"))

    def test_keys_have_the_places_that_peers_give_them(self) -> None:
        keys = ["", "k", "frames:617", "job-1:10000", "\u00e9\U0001f600"]
        self.assertEqual([place_of(key, 61) for key in keys], [0, 11, 12, 23, 15])
