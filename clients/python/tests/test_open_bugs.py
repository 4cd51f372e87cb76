"""Bugs, open or mended, that need real peers. Each test asserts the right behaviour."""

import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest import expectedFailure

from allot import AllotError, Client, TaskRequest

from .local_pool import PoolTestCase

# They put what comes after them into a later request.
FILLER = [TaskRequest("a", ["true", str(i), "x" * 30_000]) for i in range(40)]


class OpenBugs(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}, b: {weight: 1}, small: {weight: 1, max_waiting: 2, shards: 1}}"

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

    def printed_by_array(self, *arguments: str) -> list[str]:
        job = self.allot("submit", "--lane=a", "--wait", "--array", *arguments).strip()
        return sorted(self.client.output(t.id).decode() for t in self.client.tasks("a", job=job))

    def test_any_other_braces_are_the_item_unless_another_placeholder_is_named(self) -> None:
        echo = "--", "echo", "{}", "@@"
        self.assertEqual(self.printed_by_array("7", *echo), ["7 @@\n"])
        self.assertEqual(self.printed_by_array("7", "--placeholder=@@", *echo), ["{} 7\n"])

    def test_an_arrays_script_has_slurms_index(self) -> None:
        printed = self.printed_by_array("08-09", "--", "sh", "-c", 'echo "$SLURM_ARRAY_TASK_ID"')
        self.assertEqual(printed, ["8\n", "9\n"])

    def test_an_array_that_was_begun_without_slurms_index_is_resumed(self) -> None:
        """Release 0.8.0 sent such tasks."""
        for job, last in ("half", 4), ("one", 2):
            env = {"ALLOT_ITEM": "2"}
            self.client.submit([TaskRequest("a", ["echo", "2"], env=env, job=job, key=f"{job}:2")])
            submit = "submit", "--lane=a", f"--job={job}", f"--array=2-{last}", "--"
            self.allot(*submit, "echo", "{}")
            self.assert_no_success(*submit, "echo", "other{}")
            self.client.wait_for_job("a", job)
            self.assertEqual(len(list(self.client.tasks("a", job=job))), last - 1)

    def test_a_stored_script_does_not_succeed_without_its_index(self) -> None:
        self.assert_no_success_of_stored('echo "part-$PBS_ARRAYID"')

    def test_nor_does_one_in_a_relative_folder(self) -> None:
        self.assert_no_success_of_stored('echo "part-$PBS_ARRAYID"', os.path.relpath)

    def assert_no_success_of_stored(self, text: str, spell: Callable[[str], str] = str) -> None:
        shared = TemporaryDirectory()
        self.addCleanup(shared.cleanup)
        script = Path(shared.name, "element.sh")
        script.write_text(text)
        options = ("--lane=a", "--array=1-2", "--wait", f"--cwd={spell(shared.name)}")
        self.assert_no_success("submit", *options, "--", "sh", script.name)

    def test_a_leftover_is_awaited_and_fails_only_a_script_that_waits_for_it(self) -> None:
        command = ("submit", "--lane=a", "--wait", "--", "sh", "-c")
        script = "(sleep 0.2; echo late; exit 3) &"
        self.assertIn("late", self.allot(*command, script))
        self.assert_no_success(*command, script + " wait $!")

    @expectedFailure  # N25: only the main process's exit code counts.
    def test_a_leftover_that_fails_fails_its_task(self) -> None:
        [sent] = self.client.submit([TaskRequest("a", ["sh", "-c", "(sleep 0.2; exit 3) &"])])
        self.assertEqual(self.client.wait(str(sent.id)).state, "failed")

    def test_a_limited_jobs_lines_are_sent_in_order_whatever_their_limits(self) -> None:
        lines = [{"command": ["true", str(n), "x" * 30_000], "time_limit_ms": 9} for n in range(40)]
        lines[-1]["time_limit_ms"] = 99
        (file := self.folder / "steps").write_text("\n".join(map(json.dumps, lines)))
        options = "--lane=a", "--job=steps", "--max-running=1", "--hold"
        self.allot("submit", *options, f"--json-lines={file}")
        stored = {task.key: task.accepted_at_ms for task in self.client.tasks("a", job="steps")}
        self.assertLess(stored["steps:2"], stored["steps:40"])

    def test_a_host_is_found_without_its_domain_and_never_by_one_that_it_lacks(self) -> None:
        host = self.client.peers()["peers"][0]["host"]
        [sent] = self.client.submit([TaskRequest("a", ["true"], hosts=[host.split(".")[0]])])
        self.assertEqual(self.client.task(str(sent.id), wait_s=30).state, "succeeded")
        if "." not in host:
            with self.assertRaisesRegex(AllotError, f"give '{host}'"):
                self.client.submit([TaskRequest("a", ["true"], hosts=[f"{host}.site.test"])])

    def test_a_follower_by_id_waits_for_the_later_tasks_of_its_call(self) -> None:
        self.client.submit([TaskRequest("a", ["true"], job="by-id")])
        [job] = self.client.wait_for_job("a", "by-id")
        follower = TaskRequest("a", ["true"], job="behind", after=[str(job.id)])
        self.client.submit([follower, *FILLER, TaskRequest("a", ["false"], job="by-id")])
        self.assertEqual(self.client.wait_for_job("a", "behind")[0].succeeded, 0)

    def test_followers_do_not_keep_their_own_job_out_of_its_lane(self) -> None:
        followers = [TaskRequest("small", ["true", str(i)], after=["late"]) for i in range(4)]
        tasks = [*followers, *FILLER, TaskRequest("small", ["true"], job="late")]
        self.assertTrue(all(outcome.stored for outcome in self.client.submit(tasks)))

    def test_an_invalid_call_leaves_no_part_for_the_next(self) -> None:
        self.client.run(TaskRequest("a", ["true"], job="grown"))
        invalid = TaskRequest("a", ["true"], after=["grown", "typo"])
        with self.assertRaises(AllotError):
            self.client.submit([invalid, *FILLER, TaskRequest("a", ["true", "1"], job="grown")])
        self.client.run(TaskRequest("a", ["true", "2"], job="grown"))
        self.assertFalse(self.client.jobs("a", "grown")[0].open_parts)

    def test_nor_does_one_whose_first_request_had_a_task_of_the_job(self) -> None:
        invalid = TaskRequest("a", ["true"], job="mistyped", after=["typo"])
        valid = TaskRequest("a", ["true"], job="mistyped")
        # With one URL, a slow peer's try cannot race with a second one.
        client = Client(self.urls[0], self.token)
        with self.assertRaises(AllotError):
            client.submit([invalid, *FILLER, valid])
        client.submit([valid, *FILLER, valid])
        self.assertFalse(self.client.jobs("a", "mistyped")[0].open_parts)
