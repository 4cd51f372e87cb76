"""What the client tells the pool of a job that takes several requests."""

import json
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any
from unittest import mock

from allot import AllotError, Client, TaskRequest
from allot._parts import Parts, Unclosed
from allot._peer import Reply
from tests.fake_peer import FakePeer

STEP = TaskRequest("a", sleep_ms=1, job="j")
# Each fills a request.
LARGE = replace(STEP, stdin="x" * (1 << 20))


class PartsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.requests: list[dict[str, Any]] = []
        self.served = 1_000
        test = self

        class Peer(FakePeer):
            protocol_version = "HTTP/1.0"

            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                if len(test.requests) >= test.served:
                    self.reply({"error": {"code": "unavailable", "message": "away"}}, 503)
                    return
                test.requests.append(body)
                replies = [{"key": task["key"], "status": "accepted"} for task in body["tasks"]]
                self.reply({"tasks": replies})

        self.client = Client(f"http://{Peer.serve(self)}", "token", patience_s=0.2)

    def keys_sent(self) -> list[str]:
        return [task["key"] for request in self.requests for task in request["tasks"]]

    def open_after_each_request(self) -> list[list[str]]:
        """As LANE/JOB, for each open part."""
        open_parts: dict[tuple[str, str, str], bool] = {}
        states = []
        for request in self.requests:
            for part in request.get("parts", []):
                open_parts[part["lane"], part["job"], part["part"]] = not part["last"]
            states.append(sorted(f"{at[0]}/{at[1]}" for at, still in open_parts.items() if still))
        return states

    def test_a_job_that_fits_a_request_needs_no_part(self) -> None:
        self.client.submit(iter([STEP, replace(STEP, lane="b")]))
        self.client.submit([LARGE, replace(LARGE, job="k")])
        self.assertEqual(["parts" in request for request in self.requests], [False] * 3)

    def test_two_jobs_of_one_singleton_are_refused(self) -> None:
        first = replace(LARGE, singleton="db")
        tasks = [first, first, first, replace(first, job="k")]
        self.assertRaisesRegex(AllotError, "singleton", self.client.submit, tasks)
        self.assertEqual(self.requests, [])
        self.assertRaisesRegex(AllotError, "singleton", self.client.submit, iter(tasks))

    def test_a_lists_job_is_open_in_all_its_lanes_until_its_last_request(self) -> None:
        self.client.submit([LARGE, LARGE, replace(LARGE, lane="b"), replace(LARGE, job=None)])
        self.assertEqual(self.open_after_each_request(), [["a/j", "b/j"]] * 2 + [[]] * 2)
        self.assertEqual([part["remaining"] for part in self.requests[0]["parts"]], [1, 1])

    def test_a_follower_is_sent_behind_all_of_its_job(self) -> None:
        last = replace(LARGE, job="last", key="last", input_from=["next"])
        follower = replace(LARGE, job="next", key="next", after=["j"])
        tasks = [last, replace(LARGE, key="1"), follower, replace(LARGE, key="2")]
        keys = [outcome.key for outcome in self.client.submit(tasks)]
        self.assertEqual(keys, ["last", "1", "next", "2"])
        self.assertEqual(self.keys_sent(), ["1", "2", "next", "last"])

    def test_but_one_that_follows_item_by_item_keeps_its_place_once_its_job_has_begun(self) -> None:
        each = replace(LARGE, job="f", after_each="j")
        keys = ["f:1", "j:1", "j:2", "f:2", "j:3"]
        self.client.submit([replace(each if "f" in key else LARGE, key=key) for key in keys])
        self.assertEqual(self.keys_sent(), ["j:1", "j:2", "f:2", "j:3", "f:1"])

    def test_followers_in_a_circle_are_left_to_the_pool(self) -> None:
        self.client.submit([replace(LARGE, job=a, key=a, after=[b]) for a, b in ("jk", "kj")])
        self.assertEqual(self.keys_sent(), ["j", "k"])

    def test_a_generators_jobs_are_open_until_it_ends(self) -> None:
        tasks = [replace(LARGE, job="early"), LARGE, replace(LARGE, lane="b")]
        self.client.submit(iter(tasks))
        expected = [["a/early"], ["a/early", "a/j", "b/j"], ["a/j", "b/j"], []]
        self.assertEqual(self.open_after_each_request(), expected)

    def test_a_job_stays_open_until_the_client_has_sent_all_the_rest(self) -> None:
        for tasks in ([LARGE] * 4, [replace(LARGE, key=key) for key in "abcd"]):
            self.requests.clear()
            self.served = 1
            outcomes = self.client.submit(tasks)
            self.served = 1_000
            self.client.submit([STEP] * 3)
            self.client.submit([tasks[3], replace(tasks[2], key=outcomes[2].key)])
            self.client.submit([tasks[1]])
            self.assertEqual(self.open_after_each_request(), [["a/j"]] * 4 + [[]])

    def test_several_threads_may_send_the_rest(self) -> None:
        tasks = [replace(LARGE, key=key) for key in "abcde"]
        self.served = 1
        self.client.submit(tasks)
        self.served = 1_000
        with ThreadPoolExecutor(4) as threads:
            list(threads.map(self.client.submit, ([task] for task in tasks[1:])))
        self.assertEqual(self.open_after_each_request()[-1], [])

    def test_the_rest_of_one_job_does_not_wait_for_anothers_generator(self) -> None:
        for job in "jk":
            self.served = len(self.requests) + 1
            self.client.submit([replace(LARGE, job=job, key=job + key) for key in "12"])
        self.served = 1_000
        with ThreadPoolExecutor(1) as thread:

            def rest() -> Iterator[TaskRequest]:
                yield replace(LARGE, key="j2")
                thread.submit(self.client.submit, [replace(LARGE, job="k", key="k2")]).result(2)

            self.client.submit(rest())
        self.assertEqual(self.open_after_each_request()[-1], [])

    def test_a_generator_and_the_thread_that_it_waits_for_may_share_one_jobs_rest(self) -> None:
        tasks = [replace(LARGE, key=key) for key in "abcde"]
        self.served = 1
        self.client.submit(tasks)
        self.served = 1_000
        with ThreadPoolExecutor(1) as thread:

            def rest() -> Iterator[TaskRequest]:
                yield from tasks[1:3]
                thread.submit(self.client.submit, [tasks[3]]).result(2)
                yield tasks[4]

            self.client.submit(rest())
        self.assertEqual(list(map(bool, self.open_after_each_request())), [True] * 4 + [False])

    def test_an_invalid_request_leaves_no_part_though_its_first_try_had_no_answer(self) -> None:
        away = Reply(None, {}, AllotError("unavailable", "away"))
        invalid = Reply(400, {}, AllotError("invalid", "no"))
        client = self.client._with_patience(60)
        with mock.patch("allot._peer.Peer.send", side_effect=[away, invalid]):
            self.assertRaises(AllotError, client.submit, [LARGE, LARGE])
        client.submit([STEP])
        self.assertEqual(self.open_after_each_request(), [[]])

    def test_a_users_key_that_begins_as_a_made_up_one_still_names_its_part(self) -> None:
        self.client.submit([replace(LARGE, key=f"auto-tune:{item}") for item in range(2)])
        self.assertIn("/", self.requests[0]["parts"][0]["part"])

    def test_a_close_that_fails_shows_in_a_status_and_a_resend_makes_it(self) -> None:
        self.served = 1
        first, _ = self.client.submit(iter([LARGE, replace(LARGE, job=None)]))
        self.assertEqual(first.status, "unknown")
        self.served = 1_000
        self.client.submit([replace(LARGE, key=first.key)])
        self.assertEqual(self.open_after_each_request(), [["a/j"], []])

    def test_only_calls_with_the_same_keys_close_each_others_parts(self) -> None:
        for keys in ("ab", "ba", "ac"):
            self.client.submit([replace(LARGE, key=key) for key in keys])
        self.client.submit([LARGE] * 2)
        names = [request["parts"][0]["part"] for request in self.requests[::2]]
        stems = [name.rpartition("/")[0] for name in names]
        self.assertEqual((len(set(names)), stems[0], stems[3]), (4, stems[1], ""))
        self.assertNotIn(stems[2], (stems[0], ""))

    def test_a_generators_followers_go_after_all_of_their_job(self) -> None:
        follower = replace(LARGE, job="next", after=["j"])
        self.client.submit(iter([LARGE, follower, replace(LARGE, lane="b")]))
        jobs = [task["job"] for request in self.requests for task in request["tasks"]]
        self.assertEqual(jobs, ["j", "j", "next"])

    def test_a_short_generator_keeps_its_order(self) -> None:
        jobs = ["x", "y", None, "y", "x"]
        self.client.submit(replace(STEP, job=job) for job in jobs)
        self.assertEqual([[t.get("job") for t in each["tasks"]] for each in self.requests], [jobs])

    def test_an_endless_generator_of_jobs_is_sent_and_none_grows_afterwards(self) -> None:
        sent: list[int] = []

        def jobs() -> Iterator[TaskRequest]:
            for n in range(200_001):
                after = [f"j{n - 1}"] if n % 2 else None
                yield TaskRequest("a", job=f"j{n}", key="k", after=after)
            self.assertLessEqual(set(range(100_000)), set(sent))
            yield TaskRequest("a", job="j0")

        with self.assertRaisesRegex(ValueError, "'j0' was sent as whole"):
            for place, _ in Parts(Unclosed()).stream(jobs()):
                sent.append(place)
