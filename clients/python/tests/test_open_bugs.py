"""Bugs, open or mended, that need real peers. Each test asserts the right behaviour."""

import subprocess
import unittest
from pathlib import Path
from tempfile import TemporaryDirectory

from allot import AllotError, TaskRequest

from .local_pool import PoolTestCase


class OpenBugs(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}, b: {weight: 1}}"

    def assert_no_success(self, *arguments: str) -> None:
        with self.assertRaises(subprocess.CalledProcessError):
            self.fail(f"it succeeded, and printed {self.allot(*arguments)!r}")

    def test_a_rerun_that_leaves_a_follower_out_raises(self) -> None:
        self.client.submit([TaskRequest("a", ["false"], job="first")])
        self.client.run(TaskRequest("a", ["true"], after=["first"]))
        with self.assertRaisesRegex(AllotError, "not every follower"):
            self.client.rerun_job("a", "first", followers=True)

    def test_the_braces_of_jq_are_not_taken_for_the_item(self) -> None:
        self.assert_no_success("submit", "--lane=a", "--array=1-2", "--hold", "--", "jq", "{}")

    def test_a_stored_script_does_not_succeed_without_its_index(self) -> None:
        shared = TemporaryDirectory()
        self.addCleanup(shared.cleanup)
        script = Path(shared.name, "element.sh")
        script.write_text('echo "part-$SLURM_ARRAY_TASK_ID"')
        options = ("--lane=a", "--array=1-2", "--wait", f"--cwd={shared.name}")
        self.assert_no_success("submit", *options, "--", "sh", script.name)

    @unittest.expectedFailure
    def test_a_leftover_that_fails_fails_its_task(self) -> None:
        """N25: only the main process's exit code counts."""
        script = "(sleep 0.2; exit 3) &"
        self.assert_no_success("submit", "--lane=a", "--wait", "--", "sh", "-c", script)
