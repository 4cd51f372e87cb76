"""The failures that a real pool cannot be made to give on cue, from a scripted server."""

import itertools
import json
import time
import unittest
from collections.abc import Iterator

from allot import AllotError, Client, TaskRequest
from tests.fake_peer import FakePeer

HANG_UP = "hang up"
PAST_A_CONFLICT = "past a conflict"


class ResendingTest(unittest.TestCase):
    def serve(self, *script: str) -> str:
        """Gives each request's tasks the script's next status. The last one repeats."""
        self.keys: list[list[str]] = []
        keys = self.keys

        class Peer(FakePeer):
            protocol_version = "HTTP/1.0"

            def do_POST(self) -> None:
                status = script[min(len(keys), len(script) - 1)]
                keys.append(self.read_keys())
                if status == PAST_A_CONFLICT:
                    error = {"code": "conflict", "message": "taken"}
                    refusal = {"key": keys[-1][0], "status": "refused", "error": error}
                    self.reply({"tasks": [refusal]}, 409)
                elif status != HANG_UP:
                    statuses = zip(keys[-1], itertools.cycle(status.split()))
                    replies = [{"key": key, "status": each} for key, each in statuses]
                    self.reply({"tasks": replies}, 200 if status == "duplicate" else 503)

        return f"http://{Peer.serve(self)}"

    def test_a_lost_reply_is_resent_with_the_same_key(self) -> None:
        client = Client(self.serve(HANG_UP, "unknown", "duplicate"), "token")
        [outcome] = client.submit([TaskRequest("batch", sleep_ms=1)])
        self.assertEqual(outcome.status, "duplicate")
        self.assertEqual(self.keys, [[outcome.key]] * 3)

    def test_a_resend_has_what_a_generator_gave_though_it_uses_its_dict_again(self) -> None:
        seeds: list[list[str]] = []

        class Peer(FakePeer):
            def do_POST(self) -> None:
                tasks = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["tasks"]
                status = "accepted" if seeds else "refused"
                seeds.append([task["env"]["SEED"] for task in tasks])
                self.reply({"tasks": [{"key": t["key"], "status": status} for t in tasks]}, 503)

        def sweep() -> Iterator[TaskRequest]:
            env = {}
            for env["SEED"] in "12":
                yield TaskRequest("batch", ["true"], env=env)

        Client(f"http://{Peer.serve(self)}", "token").submit(sweep())
        self.assertEqual(seeds, [["1", "2"]] * 2)

    def test_a_refusal_after_a_lost_reply_stays_unknown(self) -> None:
        client = Client(self.serve(HANG_UP, "refused"), "token", patience_s=1)
        [outcome] = client.submit([TaskRequest("batch", sleep_ms=1)])
        self.assertEqual(outcome.status, "unknown")

    def test_but_not_that_of_a_task_that_follows_a_conflict(self) -> None:
        client = Client(self.serve(HANG_UP, PAST_A_CONFLICT, "duplicate"), "token")
        [outcome] = client.submit([TaskRequest("batch", sleep_ms=1)])
        self.assertEqual((outcome.status, len(self.keys)), ("refused", 2))

    def test_its_own_key_is_replaced_only_while_nothing_can_have_stored_it(self) -> None:
        client = Client(self.serve("refused", "unknown", "refused", "duplicate"), "token")
        tasks = [TaskRequest("batch", sleep_ms=1), TaskRequest("batch", sleep_ms=1, key="mine")]
        made_up, _ = client.submit(tasks)
        self.assertNotEqual(self.keys[0][0], made_up.key)
        self.assertEqual(self.keys[1:], [[made_up.key, "mine"]] * 3)

    def test_the_new_key_of_a_jobs_task_names_the_first_though_nothing_was_stored(self) -> None:
        client = Client(self.serve("refused", "refused", "duplicate"), "token")
        client.submit([TaskRequest("batch", sleep_ms=1, job="j")])
        [[first], [second], [third]] = self.keys
        self.assertRegex(f"{second} {third} ", f"^({first}-again-[0-9a-f]{{8}} ){{2}}$")
        self.assertNotEqual(second, third)

    def test_an_item_of_a_limited_job_keeps_its_key_and_so_its_place(self) -> None:
        client = Client(self.serve("refused", "duplicate"), "token")
        client.submit([TaskRequest("batch", sleep_ms=1, job="j", max_running=1, position=1)])
        [first, second] = self.keys
        self.assertEqual(first, second)

    def test_a_peer_that_says_that_it_is_slow_gets_no_second_call(self) -> None:
        slow_calls: list[bool] = []

        class Healthy(FakePeer):
            def do_POST(self) -> None:
                slow_calls.append(self.says_slow)
                self.reply({"tasks": [{"key": k, "status": "duplicate"} for k in self.read_keys()]})

        class Slow(Healthy):
            says_slow = True

        urls = f"http://{Slow.serve(self)},http://{Healthy.serve(self)}"
        while not any(slow_calls):
            slow_calls.clear()
            client = Client(urls, "token")
            for _ in range(3):
                client.submit([TaskRequest("batch", sleep_ms=1)])
        self.assertEqual(slow_calls, [True, False, False])

    def test_a_wait_that_was_asked_for_uses_up_no_patience(self) -> None:
        calls: list[str] = []

        class DiesOnce(FakePeer):
            protocol_version = "HTTP/1.0"

            def do_GET(self) -> None:
                calls.append(self.path)
                if len(calls) == 1:
                    time.sleep(2)
                else:
                    self.reply({"error": {"code": "not_found", "message": "second try"}}, 404)

        client = Client(f"http://{DiesOnce.serve(self)}", "token", patience_s=1)
        with self.assertRaisesRegex(AllotError, "second try"):
            client.task("1-1-1", wait_s=60)

    def test_refusals_alone_stay_refused(self) -> None:
        client = Client(self.serve("refused"), "token", patience_s=0.2)
        [outcome] = client.submit([TaskRequest("batch", sleep_ms=1)])
        self.assertEqual(outcome.status, "refused")

    def test_a_command_in_one_string_is_a_mistake(self) -> None:
        with self.assertRaisesRegex(TypeError, "list of strings"):
            TaskRequest("batch", "echo hello").to_json()
