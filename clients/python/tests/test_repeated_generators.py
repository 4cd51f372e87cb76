"""A call that stopped is ended by one that repeats or completes it, and by no other."""

from collections.abc import Iterable, Iterator
from unittest import expectedFailure
from unittest.mock import patch

from allot import Client, TaskRequest
from tests.local_pool import PoolTestCase

WAITING = """
import sys, time
from allot import Client, TaskRequest

def steps(job):
    for n in range(7):
        yield TaskRequest("a", sleep_ms=1, job=job, key=f"{job}-{n}", stdin="x" * 200_000)
    print("waiting", flush=True)
    time.sleep(600)

Client().submit(steps(sys.argv[1]))
"""


def steps(job: str, numbers: Iterable[int]) -> Iterator[TaskRequest]:
    """Five fill a request."""
    for n in numbers:
        yield TaskRequest("a", sleep_ms=1, job=job, key=f"{job}-{n}", stdin="x" * 200_000)


class RepeatedGeneratorsTest(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}}"

    def send(self, *tasks: Iterator[TaskRequest]) -> None:
        outcomes = Client(self.urls, self.token).submit(task for some in tasks for task in some)
        self.assertTrue(all(outcome.stored for outcome in outcomes))

    def stop_after(self, tasks: Iterator[TaskRequest]) -> None:
        def stopping() -> Iterator[TaskRequest]:
            yield from tasks
            raise InterruptedError

        with self.assertRaises(InterruptedError):
            self.send(stopping())

    def is_open(self, job: str) -> bool:
        return bool(self.client.jobs("a", job)[0].open_parts)

    def test_one_that_is_shorter_or_only_begins_alike_leaves_the_job_open(self) -> None:
        self.stop_after(steps("short", range(13)))
        for numbers in (range(7), range(10), [0, *range(20, 35)]):
            self.send(steps("short", numbers))
            self.assertTrue(self.is_open("short"), numbers)
        self.send(steps("short", range(14)))
        self.assertEqual(self.client.wait_for_job("a", "short")[0].state, "succeeded")

    def test_a_repeat_may_be_cut_into_other_requests(self) -> None:
        self.stop_after(steps("cut", range(13)))
        self.send(steps("before", range(2)), steps("cut", range(14)))
        self.assertFalse(self.is_open("cut"))

    def test_one_that_was_overtaken_opens_the_job_again(self) -> None:
        def slow() -> Iterator[TaskRequest]:
            yield from steps("slow", range(7))
            self.send(steps("slow", range(8)))
            yield from steps("slow", range(7, 12))
            self.assertTrue(self.is_open("slow"))

        self.send(slow())
        self.assertFalse(self.is_open("slow"))

    def test_one_that_is_only_slow_is_not_taken_for_one_that_stopped(self) -> None:
        def slow() -> Iterator[TaskRequest]:
            yield from steps("alive", range(7))
            self.send(steps("alive", range(8)))
            self.assertTrue(self.is_open("alive"))

        self.send(slow())
        self.assertFalse(self.is_open("alive"))

    def test_one_in_another_process_holds_the_job_open_until_it_is_killed(self) -> None:
        with self.python(WAITING, self.folder, "killed") as other:
            try:
                assert other.stdout
                self.assertEqual(other.stdout.readline(), "waiting\n")
                self.send(steps("killed", range(8)))
                self.assertTrue(self.is_open("killed"))
            finally:
                other.kill()
        with patch("allot._senders._machine", lambda: "elsewhere"), self.assertLogs("allot"):
            self.send(steps("killed", range(8)))
        self.assertTrue(self.is_open("killed"))
        self.send(steps("killed", range(8)))
        self.assertFalse(self.is_open("killed"))

    def kill_one(self, job: str) -> None:
        with self.python(WAITING, self.folder, job) as other:
            assert other.stdout
            other.stdout.readline()
            other.kill()

    @expectedFailure  # N57: from another machine, a dead generator looks like a slow one.
    def test_one_that_was_killed_may_be_repeated_on_any_machine(self) -> None:
        self.kill_one("moved")
        with patch("allot._senders._machine", lambda: "elsewhere"):
            self.send(steps("moved", range(8)))
        self.assertFalse(self.is_open("moved"))

    @expectedFailure  # N57: a repeat is known only by beginning with the same keys.
    def test_one_that_was_killed_may_be_repeated_in_another_order(self) -> None:
        self.kill_one("turned")
        self.send(steps("turned", reversed(range(8))))
        self.assertFalse(self.is_open("turned"))

    def test_one_that_raised_may_be_repeated_on_any_machine(self) -> None:
        with patch("allot._senders._machine", lambda: "elsewhere"):
            self.stop_after(steps("raised", range(7)))
        self.send(steps("raised", range(8)))
        self.assertFalse(self.is_open("raised"))

    def test_another_client_may_send_only_the_rest_of_a_list(self) -> None:
        for job, last, whole in (("rest", 12, True), ("other", 13, False)):
            with patch("allot._unsent.wait_for", side_effect=[True, False]):
                outcomes = self.client.submit(list(steps(job, range(13))))
            self.assertEqual(sum(outcome.stored for outcome in outcomes), 5)
            Client(self.urls, self.token).submit(list(steps(job, range(4, 12))))
            self.assertTrue(self.is_open(job))
            Client(self.urls, self.token).submit(list(steps(job, [last])))
            self.assertEqual(self.is_open(job), not whole)
