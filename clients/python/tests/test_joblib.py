"""The backend for joblib."""

import decimal
import importlib
import importlib.util
import inspect
import os
import random
import time
import unittest
from collections.abc import Iterator
from contextlib import ExitStack
from unittest import mock

from allot import Executor, TaskRequest
from tests.local_pool import PoolTestCase
from tests.test_executor import wait_until


@unittest.skipUnless(importlib.util.find_spec("joblib"), "it needs joblib")
class JoblibTest(PoolTestCase):
    lanes = "lanes: {batch: {weight: 1}}"

    def setUp(self) -> None:
        import joblib

        super().setUp()
        importlib.import_module("allot.joblib")
        self.parallel, self.delayed = joblib.Parallel, joblib.delayed
        self.addCleanup((stack := ExitStack()).close)
        tasks = TaskRequest("batch")
        stack.enter_context(joblib.parallel_config("allot", tasks=tasks, client=self.client))

    def unfinished(self) -> int:
        return sum(job.unfinished for job in self.client.jobs("batch"))

    def assert_ctrl_c_cancels(self) -> None:
        def calls() -> Iterator[object]:
            yield from [self.delayed(time.sleep)(600)] * 2
            wait_until(lambda: self.unfinished() >= 2)
            raise KeyboardInterrupt

        with self.assertRaises(KeyboardInterrupt):
            self.parallel(n_jobs=2)(calls())
        try:
            wait_until(lambda: not self.unfinished())
        finally:
            for job in self.client.jobs("batch"):
                if job.unfinished:
                    self.client.cancel_job("batch", job.job)

    def test_ctrl_c_cancels_after_a_run_in_the_programs_own_process(self) -> None:
        self.parallel(n_jobs=1)([self.delayed(abs)(1)])
        self.assert_ctrl_c_cancels()

    def test_ctrl_c_cancels_only_the_calls_of_its_own_run(self) -> None:
        other = self.parallel(n_jobs=2, return_as="generator")([self.delayed(abs)(-1)])
        self.assert_ctrl_c_cancels()
        self.assertEqual(list(other), [1])

    def test_its_job_stays_open_between_runs(self) -> None:
        [number] = self.parallel(n_jobs=2)([self.delayed(os.getenv)("ALLOT_JOB_ID")])
        [job] = (each for each in self.client.jobs("batch") if each.id == int(number))
        self.assertTrue(job.open_parts)

    def test_every_argument_reaches_the_executor_or_is_refused(self) -> None:
        import joblib

        names = [*inspect.signature(Executor).parameters][2:]
        given = {name: (name,) for name in names}
        with mock.patch("allot.joblib.Executor", autospec=True) as executor:
            joblib.parallel.BACKENDS["allot"]("batch", self.client, **given)._new_executor()
        self.assertEqual(executor.call_args.kwargs, given)
        with self.assertRaisesRegex(TypeError, "fresh_module"):
            joblib.parallel_config("allot", tasks="batch", client=self.client, fresh_module=["a"])
        with self.assertRaisesRegex(TypeError, "initializer"):
            self.parallel(n_jobs=2, initializer=print)([self.delayed(abs)(1)])

    def test_later_batches_have_the_decimal_context_too(self) -> None:
        third = self.delayed(lambda: str(decimal.Decimal(1) / 3))
        with decimal.localcontext(decimal.Context(prec=2)):
            self.assertEqual({*self.parallel(n_jobs=2)(third() for _ in range(40))}, {"0.33"})

    def test_seeded_numbers_do_not_depend_on_how_long_calls_take(self) -> None:
        own = random.Random()
        runs = []
        for too_short_s in 0, 3600:
            own.seed(1)
            parallel = self.parallel(n_jobs=2)
            parallel._backend.MIN_IDEAL_BATCH_DURATION = too_short_s
            draw = self.delayed(eval("lambda: own.random()", {"own": own}))
            runs.append(parallel(draw() for _ in range(24)))
        self.assertEqual(runs[0], runs[1])
        self.assertEqual(len(set(runs[0])), 24)

    def test_a_run_after_an_error_has_only_its_own_values(self) -> None:
        with self.parallel(n_jobs=4, pre_dispatch=1, batch_size=1) as parallel:
            with self.assertRaises(ValueError):
                parallel(self.delayed(int)(text) for text in "1x3456")
            self.assertEqual(parallel([self.delayed(int)("9")]), [9])
