"""Python 3.12 before 3.12.3 starts no thread once the main one has ended."""

import threading
import unittest
from unittest import mock

from allot._crew import Crew, first_of


class CrewTest(unittest.TestCase):
    def test_a_thread_that_can_start_no_other_does_the_work_itself(self) -> None:
        lock, done = threading.Condition(), list[str]()
        first, second = {"key": "first"}, {"key": "second"}
        helpers = Crew(lock, lambda: first_of(second), done.append)

        def hand_on(_: str) -> None:
            with lock, mock.patch.object(threading.Thread, "start", side_effect=RuntimeError):
                helpers.wake()

        crew = Crew(lock, lambda: first_of(first), hand_on)
        with lock:
            crew.wake()
            lock.wait_for(lambda: not (crew.threads or helpers.threads), 30)
        self.assertEqual(done, ["second"])
