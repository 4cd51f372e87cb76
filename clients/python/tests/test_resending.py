"""The failures that a real pool cannot be made to give on cue, from a scripted server."""

import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer

from allot import Client, TaskRequest

HANG_UP = "hang up"


class ResendingTest(unittest.TestCase):
    def serve(self, *script: str) -> str:
        """Gives each request's tasks the script's next status. The last one repeats."""
        self.keys: list[list[str]] = []
        keys = self.keys

        class Peer(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                tasks = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["tasks"]
                status = script[min(len(keys), len(script) - 1)]
                keys.append([task["key"] for task in tasks])
                if status == HANG_UP:
                    return
                self.send_response_only(200 if status == "duplicate" else 503)
                self.end_headers()
                replies = [{"key": task["key"], "status": status} for task in tasks]
                self.wfile.write(json.dumps({"tasks": replies}).encode())

        server = HTTPServer(("127.0.0.1", 0), Peer)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def test_a_lost_reply_is_resent_with_the_same_key(self) -> None:
        client = Client(self.serve(HANG_UP, "unknown", "duplicate"), "token")
        [outcome] = client.submit([TaskRequest("batch", sleep_ms=1)])
        self.assertEqual(outcome.status, "duplicate")
        self.assertEqual(self.keys, [[outcome.key]] * 3)

    def test_a_refusal_after_a_lost_reply_stays_unknown(self) -> None:
        client = Client(self.serve(HANG_UP, "refused"), "token", patience_s=1)
        [outcome] = client.submit([TaskRequest("batch", sleep_ms=1)])
        self.assertEqual(outcome.status, "unknown")

    def test_its_own_key_is_replaced_only_while_nothing_can_have_stored_it(self) -> None:
        client = Client(self.serve("refused", "unknown", "refused", "duplicate"), "token")
        tasks = [TaskRequest("batch", sleep_ms=1), TaskRequest("batch", sleep_ms=1, key="mine")]
        made_up, _ = client.submit(tasks)
        self.assertNotEqual(self.keys[0][0], made_up.key)
        self.assertEqual(self.keys[1:], [[made_up.key, "mine"]] * 3)

    def test_refusals_alone_stay_refused(self) -> None:
        client = Client(self.serve("refused"), "token", patience_s=0.2)
        [outcome] = client.submit([TaskRequest("batch", sleep_ms=1)])
        self.assertEqual(outcome.status, "refused")

    def test_a_command_in_one_string_is_a_mistake(self) -> None:
        with self.assertRaisesRegex(TypeError, "list of strings"):
            TaskRequest("batch", "echo hello").to_json()
