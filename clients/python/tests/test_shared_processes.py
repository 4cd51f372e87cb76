"""Calls that share a warm interpreter, or a chunk of a `map`, still have nothing of each other."""

import ctypes
import dataclasses
import importlib.util
import itertools
import os
import platform
import random
import resource
import signal
import subprocess
import sys
import tempfile
import time
import unittest
import zipfile
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

from allot import AllotError, Client, Executor, Result, TaskRequest
from tests.local_pool import PoolTestCase, without_file_store
from tests.test_executor import PATIENCE_S, id_of, wait_until

GRID_SEARCH = """
import joblib, allot.joblib
from sklearn.datasets import load_iris
from sklearn.model_selection import GridSearchCV
from sklearn.svm import SVC

def scores(jobs):
    search = GridSearchCV(SVC(), {"C": [0.01, 0.1, 10], "gamma": [0.01, 1]}, cv=3, n_jobs=jobs)
    return list(search.fit(*load_iris(return_X_y=True)).cv_results_["mean_test_score"])

local = scores(1)
with joblib.parallel_config("allot", tasks=allot.TaskRequest("batch", job="grid")):
    print(scores(2) == local, len(set(local)) > 1)
    try:
        joblib.Parallel()(joblib.delayed(divmod)(1, n) for n in (1, 0))
    except ZeroDivisionError:
        print(joblib.Parallel()(joblib.delayed(abs)(-n) for n in range(3)))
"""


class SharingTestCase(PoolTestCase):
    lanes = "lanes: {batch: {weight: 1}}"

    def setUp(self) -> None:
        super().setUp()
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.scratch = Path(folder.name)
        self.scratch.chmod(0o777)

    def executor(self, preload: Sequence[str] = (), **options: Any) -> Executor:
        executor = Executor(TaskRequest("batch", **options), self.client, preload=preload)
        self.addCleanup(executor.shutdown, cancel_futures=True)
        return executor

    def tasks_of(self, executor: Executor) -> int:
        return len(list(self.client.tasks(job=executor.job)))


class WarmInterpreterTest(SharingTestCase):
    def warm(self, **options: Any) -> Executor:
        """Its calls go to one peer."""
        executor = self.executor(near=self.id()[-20:], **options)
        parents: list[int] = []
        while len(set(parents)) == len(parents):
            self.assertLess(len(parents), 100)
            parents.append(executor.submit(os.getppid).result(PATIENCE_S))
        if 1 in parents and (os.getuid() != 0 or not os.access("/sys/fs/cgroup", os.W_OK)):
            self.skipTest("this host's peers cannot keep a fork server")
        self.assertNotIn(1, parents)
        return executor

    def result_of(self, executor: Executor, *call: Any) -> Result:
        (future := executor.submit(*call)).exception(PATIENCE_S)
        result = self.client.task(id_of(future)).result
        assert result is not None
        return result

    def test_a_file_in_shared_memory_is_removed_and_the_interpreter_stays(self) -> None:
        def litter() -> tuple[list[str], float]:
            found = [each.name for each in Path("/dev/shm").glob("litter*")]
            Path(f"/dev/shm/litter{os.getpid()}").touch()
            return found, Path(f"/proc/{os.getppid()}").stat().st_ctime

        executor = self.warm()
        seen = [executor.submit(litter).result(PATIENCE_S) for _ in range(20)]
        self.assertEqual([found for found, _ in seen], [[]] * 20)
        self.assertLessEqual(len({server for _, server in seen}), 8)

    def test_a_token_for_one_lane_needs_none_and_prints_are_shown(self) -> None:
        script = "import allot\nwith allot.Executor() as pool: pool.submit(print, 'hi').result()"
        self.assertEqual(self.python(script, self.scratch).communicate()[0], "hi\n")

    def test_a_call_sees_nothing_that_an_earlier_one_left(self) -> None:
        def look_and_litter() -> Any:
            scratch = Path(os.environ["TMPDIR"])
            handler = signal.signal(signal.SIGUSR1, signal.SIG_IGN)
            blocked = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
            seen = (
                hasattr(os, "litter"),
                os.getenv("LITTER"),
                [each.name for each in scratch.iterdir()],
                handler,
                blocked,
            )
            vars(os)["litter"] = os.environ["LITTER"] = "yes"
            (scratch / "litter").touch()
            os.chdir("/")
            return seen, os.environ["ALLOT_TASK_ID"], random.random()

        executor, draws = self.warm(), set()
        for _ in range(8):
            seen, task_id, drawn = (future := executor.submit(look_and_litter)).result()
            self.assertEqual(seen, (False, None, [".cwd"], signal.SIG_DFL, set()))
            self.assertEqual(task_id, id_of(future))
            draws.add(drawn)
        self.assertEqual(len(draws), 8)

    def test_what_a_call_does_to_its_interpreter_reaches_no_later_one(self) -> None:
        x86 = platform.machine() == "x86_64"
        add_key, keyctl, set_io, get_io = (248, 250, 251, 252) if x86 else (217, 219, 30, 31)

        def syscall(*arguments: Any) -> Any:
            return ctypes.CDLL(None).syscall(*arguments)

        def look() -> Any:
            turns = os.sched_getaffinity(0), os.sched_getscheduler(0), syscall(get_io, 1, 0)
            key = syscall(keyctl, 10, -3, b"user", b"left", 0)
            queues = Path("/proc/sysvipc/msg").read_text()
            return turns, key, queues, resource.getrlimit(resource.RLIMIT_NOFILE)

        changes: dict[str, Any] = {
            "ulimit": lambda: resource.prlimit(os.getppid(), resource.RLIMIT_NOFILE, (4, 4)),
            "cores": lambda: os.sched_setaffinity(os.getppid(), [min(os.sched_getaffinity(0))]),
            "policy": lambda: os.sched_setscheduler(os.getppid(), os.SCHED_IDLE, os.sched_param(0)),
            "disk": lambda: syscall(set_io, 1, os.getppid(), 3 << 13),
            "key": lambda: syscall(add_key, b"user", b"left", b"x", 1, -3),
            "queue": lambda: ctypes.CDLL(None).msgget(77, 0o1600),
            "kill": lambda: os.kill(os.getppid(), signal.SIGKILL),
        }
        for name, change in changes.items():
            with self.subTest(name):
                executor = self.warm(env={"CHANGE": name})
                before = executor.submit(look).result(PATIENCE_S)
                error = executor.submit(change).exception(PATIENCE_S)
                self.assertEqual(error is not None, name == "kill", error)
                after = [executor.submit(look).result(PATIENCE_S) for _ in range(8)]
                self.assertEqual(after, [before] * 8)

    def test_a_module_that_was_missing_is_found_once_it_is_there(self) -> None:
        def read() -> list[int]:
            return [__import__(name).version for name in ("package", "plain", "zipped")]

        def write_zip(version: int) -> None:
            with zipfile.ZipFile(self.scratch / "code.zip", "w") as archive:
                archive.writestr("zipped.py", f"version = {version}" + " " * version)

        optional = "try:\n from {} import version\nexcept ImportError:\n version = 0"
        (self.scratch / "package").mkdir(0o755)
        (self.scratch / "package/__init__.py").write_text(optional.format(".inner"))
        (self.scratch / "plain.py").write_text(optional.format("outer"))
        write_zip(0)
        path = f"{self.scratch}:{self.scratch}/code.zip"
        env = {"PYTHONPATH": path, "PYTHONDONTWRITEBYTECODE": "1"}
        executor = self.warm(env=env, preload=["package", "plain"])
        for step, name in enumerate(["package/inner.py", "outer.py", None], 1):
            time.sleep(2.1)
            for _ in range(8):
                executor.submit(read).result(PATIENCE_S)
            if name:
                (self.scratch / name).write_text("version = 10")
            else:
                write_zip(10)
            with self.subTest(name):
                found = [executor.submit(read).result(PATIENCE_S) for _ in range(4)]
                self.assertEqual([each[step - 1] for each in found], [10] * 4)

    def test_a_module_that_has_changed_is_loaded_anew(self) -> None:
        def read() -> list[int]:
            __import__("early"), __import__("late")
            return [getattr(sys, name, 0) for name in ("early", "late", "sitecustomize")]

        def write(name: str, version: int) -> None:
            (self.scratch / f"{name}.py").write_text(f"import sys; sys.{name} = {version}")

        write("early", 1)
        write("late", 1)
        env = {"PYTHONPATH": str(self.scratch), "PYTHONDONTWRITEBYTECODE": "1"}
        executor = self.warm(env=env, preload=["early"])
        changes = {"late": [1, 2, 0], "early": [2, 2, 0], "sitecustomize": [2, 2, 2]}
        for name, expected in changes.items():
            # An interpreter serves only one call while its files are newer than this.
            time.sleep(2.1)
            for _ in range(4):
                self.assertTrue(executor.submit(lambda: "early" in sys.modules).result())
            write(name, 2)
            self.assertEqual([executor.submit(read).result() for _ in range(4)], [expected] * 4)

    def test_a_call_keeps_its_own_end_and_spoils_no_later_one(self) -> None:
        executor = self.warm(memory_mb=100, grace_ms=0)
        endings: dict[str, Any] = {
            "lack of memory": lambda: b"x" * 200_000_000,
            "killed by signal 11": lambda: signal.raise_signal(signal.SIGSEGV),
            r"others \(sleep\) outlasted": lambda: subprocess.Popen(["sleep", "600"]).pid,
        }
        for reason, call in endings.items():
            with self.assertRaisesRegex(AllotError, reason):
                executor.submit(call).result(PATIENCE_S)
            self.assertEqual(executor.submit(abs, -1).result(PATIENCE_S), 1)

    def test_a_call_has_its_own_figures(self) -> None:
        def work() -> None:
            data = b"x" * 150_000_000
            while data and time.process_time() < 0.5:
                pass

        executor = self.warm()
        heavy, light = self.result_of(executor, work), self.result_of(executor, abs, 1)
        self.assertTrue((heavy.cpu_ms or 0) >= 490 > (light.cpu_ms or 0))
        self.assertTrue((heavy.peak_memory_mb or 0) > 140 > (light.peak_memory_mb or 0) > 0)

    def test_a_call_ends_as_a_script_does(self) -> None:
        def leave_unflushed(path: Path | None) -> None:
            __import__("atexit").register(print, "atexit", end=" ")
            __import__("ctypes").CDLL(None).printf(b"C ")
            if path:
                vars(os).setdefault("kept", path.open("w")).write("whole")

        executor = self.warm()
        for path in None, self.scratch / "file":
            printed = self.result_of(executor, leave_unflushed, path).stderr
            self.assertEqual(sorted(printed.split()), ["C", "atexit"])
        self.assertEqual((self.scratch / "file").read_text(), "whole")

    @unittest.skipUnless(importlib.util.find_spec("numpy"), "it needs NumPy")
    def test_calls_draw_their_own_numbers_from_modules_that_have_a_generator(self) -> None:
        (self.scratch / "dice.py").write_text(
            "import numpy.random\nown = numpy.random.default_rng()"
        )
        script = (
            "import allot, dice, numpy.random\n"
            "pool = allot.Executor(allot.TaskRequest('batch', near='dice'))\n"
            "draw = lambda: (numpy.random.rand(), dice.own.random())\n"
            "print(len({n for _ in range(6) for n in pool.submit(draw).result()}))"
        )
        self.assertEqual(self.python(script, self.scratch).communicate(None, PATIENCE_S)[0], "12\n")

    @unittest.skipUnless(importlib.util.find_spec("sklearn"), "it needs scikit-learn")
    def test_a_grid_search_through_joblib_has_the_scores_of_a_local_one(self) -> None:
        printed, _ = self.python(GRID_SEARCH, self.scratch).communicate(timeout=PATIENCE_S)
        self.assertEqual(printed, "True True\n[0, 1, 2]\n")
        jobs = [job for job in self.client.jobs() if job.job.startswith("grid")]
        self.assertGreater(sum(job.succeeded for job in jobs), 6)


class ChunksTest(SharingTestCase):
    def test_short_calls_share_tasks_unless_each_was_promised_its_own(self) -> None:
        shared, limited = self.executor(), self.executor(time_limit_ms=600_000)
        self.assertEqual(list(shared.map(pow, range(400), [2] * 999)), [n * n for n in range(400)])
        self.assertEqual(list(limited.map(abs, range(34))), list(range(34)))
        self.assertLess(self.tasks_of(shared), 200)
        self.assertEqual(self.tasks_of(limited), 34)
        self.assertEqual(list(shared.map(abs, [])), [])
        shared.shutdown()
        self.assertEqual(self.client.jobs(job=shared.job)[0].state, "succeeded")

    def test_each_call_has_its_own_copy_of_its_function_arguments_and_classes(self) -> None:
        @dataclasses.dataclass
        class Tally:
            marks: list[int]
            made = 0

        def mark(bound: list[int], tally: Tally) -> Any:
            for marks in closed, bound, tally.marks:
                marks.append(1)
            Tally.made += 1
            return closed, bound, tally, tally.made

        closed: list[int] = []
        found = self.executor().map(partial(mark, []), itertools.repeat(Tally([]), 100))
        self.assertEqual(list(found), [([1], [1], Tally([1]), 1)] * 100)

    def test_random_numbers_do_not_depend_on_the_chunks(self) -> None:
        def draws(**options: Any) -> list[float]:
            return list(executor.map(random.Random(7).uniform, [0] * 40, [1] * 40, **options))

        executor = self.executor()
        self.assertEqual(chunked := draws(), draws(chunksize=1))
        self.assertEqual(len(set(chunked)), 40)

    @without_file_store()
    def test_the_values_before_a_call_that_fails_are_given(self) -> None:
        def fail(how: Any) -> Any:
            return os.urandom(6_100_000) if how == "large" else 1 // how

        executor = self.executor()
        for how, cause in (0, "by zero"), ("large", "shared_folder"), (sys.stdin, "be pickled"):
            values = executor.map(fail, [*[1] * 50, how, *[1] * 49])
            self.assertEqual(list(itertools.islice(values, 50)), [1] * 50)
            self.assertRaisesRegex(Exception, cause, next, values)

    def test_large_arguments_and_values_need_no_smaller_chunks(self) -> None:
        rows = [os.urandom(n % 5 * 30_000) for n in range(130)]
        self.assertTrue(list(self.executor().map(bytes, rows)) == rows)
        sizes = [200_000, 5_990_000, 5_990_000, *[1] * 127]
        self.assertEqual(list(map(len, self.executor().map(os.urandom, sizes))), sizes)

    def test_long_calls_of_one_chunk_run_side_by_side_and_once_and_before_a_follower(self) -> None:
        def meet(folder: Path, number: int) -> int:
            with (folder / "log").open("a") as log:
                print(number, file=log)
            while number >= 310 and len((folder / "log").read_text().split()) < 320:
                time.sleep(0.05)
            return number

        executor = self.executor()
        values = executor.map(partial(meet, self.scratch), range(320), timeout=PATIENCE_S)
        count = ["grep", "-c", "", f"{self.scratch}/log"]
        follower = TaskRequest("batch", count, cwd=str(Path.cwd()), after=[executor.job])
        [sent] = self.client.submit([follower])
        executor.shutdown(wait=False)
        self.assertEqual(list(values), list(range(320)))
        self.assertEqual(self.client.output(str(sent.id)), b"320\n")

    def test_the_values_before_a_long_call_do_not_wait_for_it(self) -> None:
        def nap(number: int) -> int:
            time.sleep(600 * (number == 2))
            return number

        values = self.executor().map(nap, range(100), timeout=PATIENCE_S)
        self.assertEqual(list(itertools.islice(values, 2)), [0, 1])

    def test_no_value_comes_twice_if_a_later_attempt_stops_sooner(self) -> None:
        def nap(folder: Path, number: int) -> int:
            again = (folder / str(number)).exists()
            (folder / str(number)).touch()
            time.sleep({(3, False): 600, (0, True): 1}.get((number, again), 0))
            return number

        executor = self.executor(requeueable=True)
        values = executor.map(partial(nap, self.scratch), range(160), timeout=PATIENCE_S)
        first = list(itertools.islice(values, 3))
        wait_until(lambda: len([*self.scratch.iterdir()]) == 160)
        wait_until(lambda: self.client.jobs(job=executor.job)[0].unfinished == 1)
        [task] = self.client.tasks(job=executor.job, state="running")
        self.client.requeue(task.id)
        self.assertEqual([*first, *values], list(range(160)))

    def test_a_signal_that_a_call_blocks_waits_for_it(self) -> None:
        def catch(number: int) -> int:
            signal.pthread_sigmask(signal.SIG_BLOCK, [number])
            os.kill(os.getpid(), number)
            return signal.sigwait([number])

        numbers = [int(signal.SIGUSR1)] * 40
        self.assertEqual(list(self.executor().map(catch, numbers)), numbers)

    def test_no_chunk_is_stored_before_its_job_is_open(self) -> None:
        """Or else the job would succeed without the chunks' rests, if the program died."""
        declare, stored = Client._declare_part, []

        def slowly(client: Client, *arguments: Any, last: bool) -> None:
            if not last:
                time.sleep(1)
                stored.append(self.tasks_of(executor))
            declare(client, *arguments, last=last)

        executor = self.executor()
        with mock.patch.object(Client, "_declare_part", slowly):
            self.assertEqual(list(executor.map(abs, range(40))), list(range(40)))
            executor.shutdown()
        self.assertEqual(stored, [0])

    def test_a_map_that_is_dropped_cancels_its_calls_and_their_followers(self) -> None:
        executor = self.executor()
        values: Any = executor.map(time.sleep, [0, 0, *[600] * 38])
        next(values)
        values.close()
        follower = self.client.run(TaskRequest("batch", sleep_ms=1, after=[executor.job]))
        self.assertEqual(follower.state, "cancelled")
        wait_until(lambda: self.client.jobs(job=executor.job)[0].ended)
