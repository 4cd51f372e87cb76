"""A proxy's own answers, which are not the pool's JSON."""

import unittest

from allot import AllotError, Client, TaskRequest
from tests.fake_peer import FakePeer


class ProxiesTest(unittest.TestCase):
    def proxy(self, statuses: list[int], page: bytes) -> Client:
        """It answers before it has read the body, and hangs up."""

        class Proxy(FakePeer):
            def do_GET(self) -> None:
                if not statuses:
                    return self.reply({"slots": 1})
                self.send_response_only(statuses.pop())
                self.send_header("Content-Length", str(len(page)))
                self.send_header("Connection", "close")
                self.end_headers()
                self.wfile.write(page)
                return None

            do_POST = do_GET

        return Client(Proxy.serve(self), "token")

    def test_a_refusal_that_repeating_cannot_mend_fails_at_once(self) -> None:
        for page in b"<html>no</html>", b'{"message": "no"}', b"":
            for status, code in (413, "too_large"), (403, "forbidden"), (405, "invalid"):
                with self.assertRaisesRegex(AllotError, f"a proxy at .* {status}") as caught:
                    self.proxy([status], page).status()
                self.assertEqual(caught.exception.code, code)

    def test_a_body_that_is_refused_half_way_names_the_size_to_allow(self) -> None:
        tasks = [TaskRequest("a", ["true"], stdin=bytes(100_000), key=str(n)) for n in range(60)]
        with self.assertRaisesRegex(AllotError, "413.*16 MiB"):
            self.proxy([413], b"<html>").submit(tasks)

    def test_what_may_pass_is_tried_again(self) -> None:
        self.assertEqual(self.proxy([404, 408, 429, 502], b"<html>").status(), {"slots": 1})
