"""What goes wrong with one call of an executor touches no other."""

import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterable
from dataclasses import replace
from pathlib import Path
from typing import Any
from unittest import mock

from allot import AllotError, Client, Executor, ResultPage, Submission, TaskRequest
from tests.local_pool import PoolTestCase, without_file_store
from tests.test_executor import PATIENCE_S, wait_until

FORKS = """
import multiprocessing, allot
pool = allot.Executor("batch")
def work(n):
    return pool.submit(pow, n, 2).result(100)
first = pool.submit(abs, -1)
with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as workers:
    print(workers.map(work, range(2, 8), 1), first.result())
"""


class ExecutorFaultsTest(PoolTestCase):
    lanes = "lanes: {batch: {weight: 1}}"

    def setUp(self) -> None:
        super().setUp()
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.scratch = Path(folder.name)

    def executor(self, tasks: str | TaskRequest = "batch", **options: Any) -> Executor:
        executor = Executor(tasks, self.client, **options)
        self.addCleanup(executor.shutdown, cancel_futures=True)
        return executor

    def test_children_of_a_fork_get_their_own_values(self) -> None:
        printed, _ = self.python(FORKS, self.scratch).communicate(timeout=PATIENCE_S)
        self.assertEqual(printed, "[4, 9, 16, 25, 36, 49] 1\n")

    def test_a_refused_call_fails_alone(self) -> None:
        submit, gate = Client.submit, threading.Event()

        def spoiling(client: Client, tasks: Iterable[TaskRequest]) -> list[Submission]:
            gate.wait(PATIENCE_S)
            spoilt = [replace(t, slots=0) if str(t.key).endswith(":2") else t for t in tasks]
            return submit(client, spoilt)

        with mock.patch.object(Client, "submit", spoiling):
            executor = self.executor()
            sent = [executor.submit(abs, -n) for n in range(5)]
            gate.set()
            errors = [getattr(future.exception(PATIENCE_S), "code", None) for future in sent]
        self.assertEqual(errors, [None, None, "invalid", None, None])
        self.assertEqual([sent[n].result() for n in (0, 1, 3, 4)], [0, 1, 3, 4])

    def test_a_call_fails_with_the_reason_if_the_job_that_it_waits_for_does(self) -> None:
        self.client.run(TaskRequest("batch", ["false"], job="broken"))
        error = self.executor(TaskRequest("batch", after=["broken"])).submit(abs, 1).exception(60)
        self.assertEqual(getattr(error, "code", None), "task_failed")
        self.assertIn("job broken", str(error))

    @without_file_store()
    def test_a_call_that_cannot_be_sent_stops_the_followers_of_its_job(self) -> None:
        executor = self.executor()
        executor.submit(abs, 1)
        self.assertIsNotNone(executor.submit(len, os.urandom(270_000)).exception(0))
        follower = self.client.run(TaskRequest("batch", sleep_ms=1, after=[executor.job]))
        self.assertEqual(follower.state, "cancelled")

    def test_so_does_a_call_that_the_pool_refuses(self) -> None:
        submit = Client.submit

        def spoiling(client: Client, tasks: Iterable[TaskRequest]) -> list[Submission]:
            spoilt = [replace(t, slots=0) if str(t.key).endswith(":1") else t for t in tasks]
            return submit(client, spoilt)

        with mock.patch.object(Client, "submit", spoiling):
            executor = self.executor()
            executor.submit(abs, 1).result(PATIENCE_S)
            executor.submit(abs, 2).exception(PATIENCE_S)
        follower = self.client.run(TaskRequest("batch", sleep_ms=1, after=[executor.job]))
        self.assertEqual(follower.state, "cancelled")

    def test_a_set_finds_keys_of_a_class_that_the_call_has_defined(self) -> None:
        def define() -> Any:
            class Cell:
                def __hash__(self) -> int:
                    return 1

                def is_wall(self) -> bool:
                    return self in walls

            walls = {Cell()}
            return next(iter(walls))

        self.assertTrue(self.executor().submit(define).result(PATIENCE_S).is_wall())

    def test_a_follower_of_its_job_waits_for_calls_that_are_unsent(self) -> None:
        submit = Client.submit

        def slow(client: Client, tasks: list[TaskRequest]) -> list[Submission]:
            time.sleep(0 if tasks[0].after else 2)
            return submit(client, tasks)

        executor = self.executor()
        executor.submit(abs, 1).result(PATIENCE_S)
        with mock.patch.object(Client, "submit", slow):
            executor.submit(abs, 2)
            follower = self.client.run(TaskRequest("batch", sleep_ms=1, after=[executor.job]))
            [job] = self.client.jobs("batch", executor.job)
        self.assertEqual((follower.state, job.succeeded), ("succeeded", 2))

    def test_another_programs_follower_waits_for_calls_that_are_yet_to_be_made(self) -> None:
        executor = self.executor()
        executor.submit(abs, 1).result(PATIENCE_S)
        with mock.patch("allot._unsent.wait_for", return_value=True):
            [sent] = self.client.submit([TaskRequest("batch", sleep_ms=1, after=[executor.job])])
        self.assertEqual(self.client.task(str(sent.id), 2).state, "waiting")

        executor.submit(abs, 2)
        executor.seal()

        self.assertEqual(self.client.wait(str(sent.id)).state, "succeeded")
        self.assertEqual(self.client.jobs("batch", executor.job)[0].succeeded, 2)
        self.assertRaisesRegex(RuntimeError, "use a new Executor", executor.submit, abs, 3)

    def test_waiting_for_its_job_leaves_it_able_to_take_calls(self) -> None:
        executor = self.executor()
        for calls in 1, 2:
            executor.submit(abs, calls).result(PATIENCE_S)
            self.assertEqual(self.client.wait_for_job("batch", executor.job)[0].succeeded, calls)

    def test_a_program_that_never_shuts_it_down_still_ends_its_job(self) -> None:
        program = (
            "import allot; pool = allot.Executor('batch'); pool.submit(abs, 1); print(pool.job)"
        )
        env = os.environ | {"ALLOT_URL": ",".join(self.urls), "ALLOT_TOKEN": self.token}
        job = subprocess.check_output([sys.executable, "-c", program], text=True, env=env).strip()
        self.assertEqual(self.client.jobs("batch", job)[0].state, "succeeded")

    def test_a_key_that_another_task_has_gives_no_value(self) -> None:
        executor = self.executor()
        self.client.run(TaskRequest("batch", ["true"], key=f"{executor.job}:0", job=executor.job))
        error = executor.submit(abs, 1).exception(PATIENCE_S)
        self.assertEqual(getattr(error, "code", None), "conflict")

    def test_a_call_that_is_slow_to_end_holds_up_no_other_cancel(self) -> None:
        def stubborn(ready: Path) -> None:
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
            ready.touch()
            while ready.exists():
                time.sleep(0.05)

        executor = self.executor(TaskRequest("batch", max_running=1, grace_ms=300_000))
        running = executor.submit(stubborn, ready := self.scratch / "ready")
        self.addCleanup(ready.unlink, missing_ok=True)
        wait_until(ready.exists)
        *waiting, kept = [executor.submit(abs, -1) for _ in range(6)]
        wait_until(lambda: Executor.task_id(kept))
        running.cancel()
        for future in waiting:
            future.cancel()
        wait_until(lambda: self.client.jobs(job=executor.job)[0].cancelled == 5)
        ready.unlink()
        self.assertEqual(kept.result(PATIENCE_S), 1)

    def test_an_outcome_that_is_out_of_reach_holds_up_no_other(self) -> None:
        output, asked, back = self.client.output, threading.Event(), threading.Event()

        def in_an_outage(task_id: str) -> bytes:
            asked.set()
            if not back.is_set():
                raise AllotError("unavailable", "cannot reach a peer")
            return output(task_id)

        with mock.patch.object(self.client, "output", in_an_outage), self.assertLogs("allot"):
            executor = self.executor()
            large = executor.submit(os.urandom, 100_000)
            asked.wait(PATIENCE_S)
            self.assertEqual(executor.submit(abs, -1).result(PATIENCE_S), 1)
            back.set()
            self.assertEqual(len(large.result(PATIENCE_S)), 100_000)
        self.assertEqual(self.client.jobs(job=executor.job)[0].succeeded, 2)

    def test_a_call_whose_task_has_expired_fails(self) -> None:
        def nothing(*_: object, **__: object) -> ResultPage:
            time.sleep(0.1)
            return ResultPage([], "")

        gone = AllotError("not_found", "its result has expired")
        with (
            mock.patch.object(self.client, "results", nothing),
            mock.patch.object(self.client, "task", side_effect=gone),
        ):
            self.assertIs(self.executor().submit(abs, 1).exception(PATIENCE_S), gone)

    def assert_a_lost_value_comes_again(
        self, request: TaskRequest, send: Callable[[TaskRequest], object]
    ) -> None:
        executor, output = self.executor(request), self.client.output
        follower = TaskRequest("batch", ["true"], job=f"to-{executor.job}", after=[executor.job])

        def lose_once(*arguments: Any) -> bytes:
            if self.client.jobs("batch", follower.job):
                return output(*arguments)
            send(follower)
            raise AllotError("output_lost", "its peer has died")

        with mock.patch.object(self.client, "output", lose_once):
            future = executor.submit(os.urandom, 20_000)
            executor.seal()
            self.assertEqual(len(future.result(PATIENCE_S)), 20_000)

    @without_file_store()
    def test_a_call_whose_value_is_lost_runs_again_though_its_job_has_a_follower(self) -> None:
        request = TaskRequest("batch")
        self.assert_a_lost_value_comes_again(request, lambda task: self.client.submit([task]))

    @unittest.expectedFailure  # caller-9: such a job closes early, and its follower seals it.
    @without_file_store()
    def test_so_does_one_with_a_working_folder(self) -> None:
        self.assert_a_lost_value_comes_again(TaskRequest("batch", cwd="/"), self.client.run)

    @without_file_store()
    def test_a_call_that_cannot_run_again_has_its_value_in_the_shared_folder(self) -> None:
        once = TaskRequest("batch", at_most_once=True)
        with self.assertRaisesRegex(ValueError, "needs a shared_folder"):
            self.executor(once)
        gone = AllotError("output_lost", "its peer has died")
        with mock.patch.object(self.client, "output", side_effect=gone):
            executor = self.executor(once, shared_folder=self.scratch)
            sizes = [*range(2_980, 3_080, 10), 20_000]
            self.assertEqual([len(value) for value in executor.map(os.urandom, sizes)], sizes)
