"""Each option of an executor changes the task that it sends, or is refused."""

import dataclasses
import inspect
import tempfile
import unittest
from typing import Any
from unittest import mock

from allot import Executor, TaskRequest


class ExecutorOptionsTest(unittest.TestCase):
    def request(self, tasks: TaskRequest, **options: Any) -> TaskRequest:
        with mock.patch("allot.executor.has_store", return_value=False):
            caller = Executor(tasks, mock.MagicMock(), **options)._tracker._caller
        return caller.pack("key", "abs", [caller.pickle("abs", (abs, (1,), {}))])[1]

    def test_each_field_of_its_request(self) -> None:
        lists = "needs after after_any after_failure send collect may_collect input_from mounts"
        lists += " hosts exclude_hosts notify_on"
        samples: dict[str, Any] = {name: ["a"] for name in lists.split()}
        samples |= {name: {"a": "1"} for name in ("env", "first_sender", "devices", "tags")}
        plain, refused = self.request(TaskRequest("batch")), []
        for name in (field.name for field in dataclasses.fields(TaskRequest)):
            given = dataclasses.replace(TaskRequest("batch"), **{name: samples.get(name, "1")})
            try:
                sent = getattr(self.request(given), name)
            except ValueError:
                refused.append(name)
            else:
                self.assertNotEqual(sent, getattr(plain, name), name)
        expected = "command key sleep_ms stdin at_most_once script stdout followed fork_server"
        self.assertEqual(refused, expected.split())

    def test_an_iterator_in_its_request_serves_every_call(self) -> None:
        after: Any = iter(["first"])
        tasks = TaskRequest("batch", after=after)
        self.assertEqual([self.request(tasks).to_json()["after"] for _ in "12"], [["first"]] * 2)

    def test_each_argument(self) -> None:
        samples = {
            "python": "other",
            "shared_folder": self.enterContext(tempfile.TemporaryDirectory()),
            "preload": ["json"],
            "max_workers": 2,
            "initializer": int,
            "initargs": [1],
        }
        # That one only keeps a call from being refused, as `test_changed_modules.py` shows.
        names = [*inspect.signature(Executor).parameters][2:]
        self.assertEqual(names, [*samples, "fresh_modules"])
        tasks, given = TaskRequest("batch"), {}
        with mock.patch("secrets.token_hex", return_value="0"):
            self.assertEqual(last := self.request(tasks), self.request(tasks))
            for name, value in samples.items():
                given[name] = value
                self.assertNotEqual(last, last := self.request(tasks, **given), name)
