"""An executor's job ends only when its program has no more calls, and succeeds only with all."""

import contextlib
import os
import random
import time
import unittest
from collections.abc import Callable, Iterator

from allot import AllotError, Client, Executor, TaskRequest
from tests.test_executor import PATIENCE_S
from tests.test_shared_processes import SharingTestCase

START = """
import allot, sys
pool = allot.Executor("batch")
pool.submit(int).result()
print(pool.job, flush=True)
"""


class ExecutorJobTest(SharingTestCase):
    def state_of(self, job: str) -> str:
        return self.client.wait_for_job("batch", job)[0].state

    def test_an_exception_that_ends_the_sending_fails_the_job(self) -> None:
        endings = {
            "with pool: 1 / 0": "failed",
            "with pool: sys.exit(1)": "failed",
            "try: 1 / 0\nfinally: pool.shutdown()": "failed",
            "1 / 0": "failed",
            "raise KeyboardInterrupt": "failed",
            "pool.submit(id, (n for n in ())).exception()": "failed",
            "with pool: sys.exit()": "succeeded",
            "with pool: pool.seal(); 1 / 0": "succeeded",
            "pool.shutdown(); 1 / 0": "succeeded",
            "def values():\n with pool: yield 1\nnext(values())": "succeeded",
            "": "succeeded",
        }
        for ending, state in endings.items():
            with self.subTest(ending):
                job = self.python(START + ending, self.scratch).communicate()[0].split()[0]
                self.assertEqual(self.state_of(job), state)

    def test_a_program_that_shuts_nothing_down_is_judged_by_its_exit(self) -> None:
        drops = "def main():\n global pool; own, pool = pool, None\n"
        endings = {
            "sys.exit(1)": "failed",
            "exit(1)": "failed",
            "exit()": "succeeded",
            "quit(0)": "succeeded",
            "raise SystemExit('bad row')": "failed",
            f"{drops} 1 / 0\ntry: main()\nexcept Exception: sys.exit('bad row')": "failed",
            f"{drops} return 1\nsys.exit(main())": "failed",
            f"{drops} return 0\nsys.exit(main())": "succeeded",
            "try: sys.exit(1)\nexcept SystemExit: pass": "succeeded",
        }
        for ending, state in endings.items():
            with self.subTest(ending):
                job = self.python(START + ending, self.scratch).communicate()[0].split()[0]
                self.assertEqual(self.state_of(job), state)

    def test_also_if_it_has_named_exit_before_it_imports_allot(self) -> None:
        program = self.python(f"from sys import exit as leave{START}leave()", self.scratch)
        self.assertEqual(self.state_of(program.communicate()[0].split()[0]), "succeeded")

    @unittest.expectedFailure  # Python tells exit handlers no code, and this is the plain `exit`.
    def test_or_has_looked_it_up(self) -> None:
        program = self.python(f"import sys; sys.exit(exec({START!r}))", self.scratch)
        self.assertEqual(self.state_of(program.communicate()[0].split()[0]), "succeeded")

    def test_the_job_of_an_executor_that_is_dropped_ends(self) -> None:
        (executor := Executor("batch", self.client)).submit(int)
        job = executor.job
        del executor
        self.assertEqual(self.state_of(job), "succeeded")

    def test_a_call_that_only_its_caller_can_refuse_keeps_the_job_from_succeeding(self) -> None:
        (self.scratch / "settings").touch()
        with contextlib.chdir(self.scratch), self.executor() as executor:
            values = executor.map(os.path.exists, ["settings"])
        first = self.state_of(executor.job)
        self.assertRaises(AllotError, list, values)
        self.assertEqual(first, "failed")

    def test_so_does_one_that_is_still_running_when_its_job_is_sealed(self) -> None:
        def slowly(name: str) -> bool:
            time.sleep(0.3)
            return os.access(name, os.F_OK)

        def draw(_: int, hidden: tuple[random.Random] = (random.Random(1),)) -> float:
            return next(iter(hidden)).random()

        (self.scratch / "settings").touch()
        sends: list[tuple[Executor, Callable[[Executor], object]]] = [
            (self.executor(), lambda pool: pool.submit(slowly, "settings")),
            (self.executor(), lambda pool: pool.map(slowly, ["settings", *["none"] * 40])),
            (self.executor(cwd="/"), lambda pool: pool.map(draw, range(2))),
        ]
        for executor, send in sends:
            with contextlib.chdir(self.scratch), executor:
                _unread = send(executor)
            self.assertEqual(self.state_of(executor.job), "failed")

    def test_an_executor_may_live_inside_an_except_block(self) -> None:
        try:
            raise OSError
        except OSError:
            with self.executor() as executor:
                executor.submit(int)
        self.assertEqual(self.state_of(executor.job), "succeeded")

    def test_a_map_whose_rows_break_off_fails_the_job(self) -> None:
        def rows() -> Iterator[int]:
            yield from range(5)
            raise OSError

        for chunksize in None, 1, 2:
            with self.executor() as executor, contextlib.suppress(OSError):
                executor.map(abs, rows(), chunksize=chunksize)
            self.assertEqual(self.state_of(executor.job), "failed")

    def test_a_call_that_is_given_up_fails_the_job_only_at_its_end(self) -> None:
        with self.executor() as executor:
            executor.submit(int).result(PATIENCE_S)
            [part] = self.client.jobs("batch", executor.job)
            # By its name, this program would seal the job.
            tidy = TaskRequest("batch", ["true"], job="tidy", after_any=[str(part.id)])
            Client(self.urls, self.token).submit([tidy])
            self.assertTrue(executor.submit(time.sleep, 600).cancel())
            self.assertIsNotNone(executor.submit(id, (n for n in "")).exception())
            for number in range(10):
                self.assertEqual(executor.submit(abs, number).result(PATIENCE_S), number)
            self.assertFalse(self.client.jobs("batch", "tidy")[0].ended)
        self.assertEqual(self.state_of(executor.job), "failed")
        self.assertEqual(self.state_of("tidy"), "succeeded")

    def test_one_worker_makes_the_calls_of_a_map_in_order(self) -> None:
        def nap(_: int) -> float:
            time.sleep(0.21)
            return time.monotonic()

        executor = self.executor(max_running=1)
        values = executor.map(lambda n: nap(n) if n == 0 else time.monotonic(), range(40))
        self.assertEqual(times := list(values), sorted(times))
