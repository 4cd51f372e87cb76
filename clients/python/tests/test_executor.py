"""Python calls on a real pool."""

import dataclasses
import errno
import json
import math
import os
import pickle
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent import futures
from pathlib import Path
from typing import Any
from unittest import mock
from urllib.parse import urlsplit

from allot import AllotError, Executor, Task, TaskRequest, _parcel
from tests.local_pool import PoolTestCase, without_file_store

PATIENCE_S = 120
NEVER = TaskRequest("batch", needs=["no-such-label"])

SCRIPT = """
import dataclasses, allot, helper

@dataclasses.dataclass
class Point:
    x: int

class Refused(Exception):
    def __init__(self, point, *, why):
        super().__init__(f"{point} is {why}")
        self.point = point

def check(point):
    if point.x < 0:
        raise Refused(point, why="negative")
    return Point(helper.double(point.x))

pool = allot.Executor("batch")
assert pool.submit(check, Point(2)).result() == Point(4)
try:
    pool.submit(check, Point(-1)).result()
except Refused as error:
    assert error.point == Point(-1)
    print(error)
pool.submit(pow, 2, 5).add_done_callback(lambda done: print("at exit", done.result()))
"""


def wait_until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            raise AssertionError("it never came to pass")
        time.sleep(0.02)


def id_of(future: futures.Future[Any]) -> str:
    return str(Executor.task_id(future))


def throw(error: BaseException, cause: BaseException | None = None) -> None:
    raise error from cause


class ExecutorTest(PoolTestCase):
    lanes = "lanes: {batch: {weight: 1}}"

    def executor(self, tasks: str | TaskRequest = "batch", **options: Any) -> Executor:
        executor = Executor(tasks, self.client, **options)
        self.addCleanup(executor.shutdown, cancel_futures=True)
        return executor

    def scratch(self) -> Path:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        return Path(folder.name)

    def assert_fails(self, future: futures.Future[Any], code: str, message: str) -> AllotError:
        with self.assertRaisesRegex(AllotError, message) as caught:
            future.result(PATIENCE_S)
        self.assertEqual(caught.exception.code, code)
        return caught.exception

    def peer_of(self, task: Task) -> int:
        peer = task.result.peer if task.result else (task.peers or [])[-1]
        [url] = [each["url"] for each in self.client.peers()["peers"] if each["id"] == peer]
        return [urlsplit(each).port for each in self.urls].index(urlsplit(url).port)

    def test_values_come_back_as_they_were(self) -> None:
        values = [None, -0.0, math.inf, 2**200, bytes(range(256)), "é\ud800\0", {(1,): {2j}}, b""]
        back = self.executor().map(lambda value: value, values)
        self.assertEqual([repr(value) for value in back], [repr(value) for value in values])

    def test_closures_travel_both_ways_as_they_were_at_the_submit(self) -> None:
        terms = [1, 2]
        adder: Any = lambda *, fn: lambda x: fn(terms) + x  # noqa: E731
        future = self.executor().submit(adder, fn=sum)
        terms.append(100)
        self.assertEqual(future.result()(4), 7)

    def test_a_function_comes_back_with_what_the_call_did_to_it(self) -> None:
        def train(model: Any) -> Any:
            model().append(3)
            return model

        weights: list[int] = []
        self.assertEqual(self.executor().submit(train, lambda w=weights: w).result()(), [3])

    def test_a_script_sends_its_own_classes_and_modules_and_waits_at_exit(self) -> None:
        folder = self.scratch()
        (folder / "helper.py").write_text("def double(x): return 2 * x")
        printed, _ = self.python(SCRIPT, folder).communicate(timeout=PATIENCE_S)
        self.assertEqual(printed, "Point(x=-1) is negative\nat exit 32\n")

    def test_exceptions_keep_their_class_arguments_and_fields(self) -> None:
        @dataclasses.dataclass(frozen=True)
        class FrozenError(Exception):
            level: int

        class SlottedError(OSError):
            __slots__ = ("lane",)

            def __init__(self, lane: str) -> None:
                super().__init__(errno.EIO, "bad", "file")
                self.lane = lane

        errors = [
            KeyError("k", 2),
            FileNotFoundError(errno.ENOENT, "gone", "a", None, "b"),
            UnicodeDecodeError("utf-8", b"\xff", 0, 1, "bad"),
            json.JSONDecodeError("no", "{]", 1),
            subprocess.CalledProcessError(3, ["make"], stderr=b"\xff"),
            SyntaxError("bad", ("f.py", 1, 2, "x y")),
            SystemExit(7),
            StopIteration(8),
            KeyboardInterrupt(),
            FrozenError(3),
            SlottedError("batch"),
        ]

        def describe(error: Any) -> object:
            names = ("args", "errno", "filename2", "code", "value", "start", "lineno", "lane")
            return type(error), str(error), vars(error), [getattr(error, n, 0) for n in names]

        executor = self.executor()
        sent = [executor.submit(throw, error) for error in errors]
        self.assertEqual([describe(f.exception()) for f in sent], [describe(e) for e in errors])

    def test_an_exception_keeps_its_cause_and_shows_where_it_was_raised(self) -> None:
        future = self.executor().submit(throw, ValueError("outer"), KeyError("inner"))
        error = future.exception()
        assert error is not None and error.__cause__ is not None
        self.assertEqual(repr(error.__cause__), "KeyError('inner')")
        self.assertRegex(str(error.__cause__.__cause__), r"in throw\n +raise error from cause")
        self.assertEqual(self.client.task(id_of(future)).state, "failed")

    def test_what_a_call_prints_goes_to_its_log(self) -> None:
        def noisy() -> str:
            print("one")
            os.write(1, b"\xff two\n")
            subprocess.run(["head", "-c", "100000", "/dev/zero"], check=True)
            sys.stdout.close()
            return sys.stdin.read()

        future = self.executor().submit(noisy)
        self.assertEqual(future.result(), "")
        logged = self.client.output(id_of(future), "stderr")
        self.assertEqual(logged, b"one\n\xff two\n" + bytes(100_000))

    @without_file_store()
    def test_values_travel_up_to_the_limits_and_no_further(self) -> None:
        executor = self.executor()
        data = os.urandom(250_000)
        self.assertTrue(executor.submit(bytes, data).result() == data)
        self.assertEqual(len(executor.submit(os.urandom, 5_990_000).result()), 5_990_000)
        self.assertEqual(executor.submit(len, bytes(20_000_000)).result(), 20_000_000)
        self.assert_fails(executor.submit(len, os.urandom(270_000)), "too_large", "shared_folder")
        self.assert_fails(executor.submit(os.urandom, 6_000_000), "too_large", "shared_folder")

    def test_a_shared_folder_takes_any_size_and_is_left_empty(self) -> None:
        folder = self.scratch()
        data = os.urandom(12_000_000)
        future = self.executor(shared_folder=folder).submit(lambda: data[::-1])
        self.assertTrue(future.result() == data[::-1])
        self.assertEqual(list(folder.iterdir()), [])

    def test_a_file_that_was_replaced_in_the_shared_folder_is_not_loaded(self) -> None:
        file = str(self.scratch() / "value")
        parcel = _parcel.pack(
            [_parcel.Pieces([pickle.dumps("mine")])],
            0,
            lambda data: _parcel.write_shared(data, file),
        )
        _parcel.pack(
            [_parcel.Pieces([pickle.dumps("theirs")])],
            0,
            lambda data: _parcel.write_shared(data, file),
        )
        with self.assertRaisesRegex(OSError, "was changed"):
            _parcel.unpack(parcel, file)

    def test_what_cannot_travel_says_so_and_spoils_no_other_call(self) -> None:
        class OnlyHere:
            def __reduce__(self) -> Any:
                return __import__, ("no_such_module",)

        executor = self.executor()
        calls: dict[str, Callable[[], object]] = {
            "return value cannot be pickled.*lock": lambda: threading.Lock(),
            "raised ValueError.*cannot be pickled": lambda: throw(ValueError(threading.Lock())),
            "cannot be loaded here.*no_such_module": OnlyHere,
        }
        sent = {message: executor.submit(call) for message, call in calls.items()}
        sent["call of id cannot be pickled.*lock"] = executor.submit(id, threading.Lock())
        sent["peer cannot load the call.*no_such_module"] = executor.submit(id, OnlyHere())
        with mock.patch.object(sys.implementation, "cache_tag", "cpython-27"):
            sent["the caller has cpython-27"] = executor.submit(id, 1)
        for message, future in sent.items():
            self.assert_fails(future, "cannot_travel", message)
        self.assertEqual(executor.submit(abs, -1).result(), 1)

    def test_a_process_that_ends_early_says_how(self) -> None:
        for code in (0, 1, 9):
            future = self.executor().submit(os._exit, code)
            self.assert_fails(future, "task_failed", f"exit code {code} before the call returned")
        limited = self.executor(TaskRequest("batch", time_limit_ms=200))
        self.assert_fails(limited.submit(time.sleep, 600), "task_failed", "time limit")
        missing = self.executor(python="/no/python")
        self.assert_fails(missing.submit(abs, 1), "task_failed", "/no/python")

    def test_retries_are_for_calls_that_raise(self) -> None:
        executor = self.executor(TaskRequest("batch", retries=2))
        future = executor.submit(lambda: 6 // (int(os.environ["ALLOT_ATTEMPT"]) - 1))
        self.assertEqual(future.result(), 6)

    def test_map_keeps_the_order_and_makes_a_task_of_each_chunk(self) -> None:
        executor = self.executor()
        powers = executor.map(pow, range(100), range(1000), chunksize=30)
        self.assertEqual(list(powers), [n**n for n in range(100)])
        self.assertEqual(self.client.jobs("batch", executor.job)[0].succeeded, 4)

    def test_a_map_that_times_out_cancels_its_tasks(self) -> None:
        executor = self.executor(NEVER)
        results = executor.map(abs, range(600), timeout=0.5, chunksize=2)
        wait_until(lambda: [job.waiting for job in self.client.jobs(job=executor.job)] == [300])
        with self.assertRaises(futures.TimeoutError):
            next(results)
        executor.shutdown()
        self.assertEqual(self.client.wait_for_job("batch", executor.job)[0].cancelled, 300)

    def test_cancel_kills_one_call_and_leaves_the_others(self) -> None:
        executor = self.executor()
        doomed, other = executor.submit(time.sleep, 600), executor.submit(time.sleep, 600)
        wait_until(lambda: doomed.running() and other.running())
        self.assertTrue(doomed.cancel())
        self.assertEqual(futures.wait([doomed, other], 0).done, {doomed})
        self.assertEqual(self.client.task(id_of(doomed), PATIENCE_S).state, "cancelled")
        self.assertTrue(other.running())
        self.client.cancel(id_of(other))
        with self.assertRaises(futures.CancelledError):
            other.result(PATIENCE_S)

    def test_calls_that_are_cancelled_as_they_are_sent_leave_no_task_behind(self) -> None:
        executor = self.executor(NEVER)
        kept = executor.submit(abs, 0)
        for pause_ms in range(30):
            future = executor.submit(abs, 1)
            time.sleep(pause_ms / 3000)
            future.cancel()
        wait_until(lambda: [job.waiting for job in self.client.jobs(job=executor.job)] == [1])
        kept.cancel()
        executor.shutdown()
        self.assertEqual(self.client.jobs(job=executor.job)[0].waiting, 0)

    def test_shutdown_waits_and_then_takes_no_more(self) -> None:
        with self.executor() as executor:
            future = executor.submit(time.sleep, 0.3)
        self.assertTrue(future.done())
        with self.assertRaisesRegex(RuntimeError, "after shutdown"):
            executor.submit(abs, 1)

    def test_ctrl_c_cancels_the_job(self) -> None:
        script = (
            "import allot, signal, time\n"
            # A suite that runs in the background inherits an ignored SIGINT.
            "signal.signal(signal.SIGINT, signal.default_int_handler)\n"
            "with allot.Executor(allot.TaskRequest('batch', job='interrupted')) as pool:\n"
            "    calls = [pool.submit(time.sleep, 600) for _ in range(3)]\n"
            "    print(pool.job, flush=True)\n"
        )
        with self.python(script, self.scratch()) as program:
            assert program.stdout is not None
            job = program.stdout.readline().strip()
            wait_until(lambda: [each.running for each in self.client.jobs(job=job)] == [3])
            program.send_signal(signal.SIGINT)
            program.communicate(timeout=PATIENCE_S)
        self.assertEqual(self.client.wait_for_job("batch", job)[0].cancelled, 3)

    def test_mistakes_show_at_once(self) -> None:
        with self.assertRaisesRegex(AllotError, "nowhere"):
            self.executor("nowhere")
        with self.assertRaisesRegex(ValueError, "command"):
            self.executor(TaskRequest("batch", ["true"]))
        self.assert_fails(
            self.executor(TaskRequest("batch", slots=0)).submit(abs, 1), "invalid", "slots"
        )

    def test_a_dead_peer_loses_no_running_call_and_no_large_outcome(self) -> None:
        def first_time_stuck() -> str:
            if os.environ["ALLOT_ATTEMPT"] == "1":
                time.sleep(600)
            return "again"

        output = self.client.output
        crashed = threading.Event()

        def output_after_the_crash(task_id: str) -> bytes:
            crashed.wait(PATIENCE_S)
            return output(task_id)

        with mock.patch.object(self.client, "output", output_after_the_crash):
            large = self.executor().submit(os.urandom, 100_000)
            wait_until(lambda: Executor.task_id(large))
            victim = self.peer_of(self.client.wait(id_of(large)))
            elsewhere = []
            while True:
                stuck = self.executor().submit(first_time_stuck)
                wait_until(stuck.running)
                if self.peer_of(self.client.task(id_of(stuck))) == victim:
                    break
                elsewhere.append(stuck)
            # They could otherwise hold every slot that outlives the victim.
            for each in elsewhere:
                each.cancel()
            # Only an outcome that has no copy in the file store must be made again.
            copies = f"**/output/{id_of(large)}.*"
            wait_until(lambda: list(self.folder.glob(copies)))
            for copy in self.folder.glob(copies):
                copy.unlink()
            self.kill_peer(victim)
            crashed.set()
            self.assertEqual(len(large.result(PATIENCE_S)), 100_000)
        self.assertRegex(str(self.client.task(id_of(large)).key), r":0\.1$")
        self.assertEqual(stuck.result(PATIENCE_S), "again")
