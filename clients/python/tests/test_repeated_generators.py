"""A generator that is run again ends the job of one that stopped, and no other may."""

import unittest
from collections.abc import Iterable, Iterator

from allot import Client, TaskRequest
from tests.local_pool import PoolTestCase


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

    @unittest.expectedFailure
    def test_one_that_is_only_slow_is_not_taken_for_one_that_stopped(self) -> None:
        def slow() -> Iterator[TaskRequest]:
            yield from steps("alive", range(7))
            self.send(steps("alive", range(8)))
            self.assertTrue(self.is_open("alive"))

        self.send(slow())
