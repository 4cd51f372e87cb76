"""Only the pool's own answer ends the doubt about a call, and a cancelled one is never resent."""

import asyncio
import decimal
import queue
import random
import threading
import unittest
from collections.abc import Callable, Iterator
from functools import partial
from unittest import mock

from allot import AllotError, Client, Executor, TaskRequest
from allot._peer import Peer, Reply, Request
from tests.fake_peer import FakePeer
from tests.local_pool import PoolTestCase
from tests.test_executor import NEVER, PATIENCE_S, wait_until

LOST = Reply(None, {}, AllotError("unavailable", "the connection broke"))


class CallsInDoubtTest(PoolTestCase):
    lanes = "lanes: {batch: {weight: 1}}"

    def executor(self, tasks: str | TaskRequest = "batch") -> Executor:
        executor = Executor(tasks, Client(self.urls[0], self.token))
        self.addCleanup(executor.shutdown, cancel_futures=True)
        return executor

    def intercept(self, handle: Callable[[Callable[[], Reply]], Reply]) -> None:
        """`handle` gets each request that submits a call, as a function that delivers it."""
        send = Peer.send

        def intercepted(peer: Peer, request: Request) -> Reply:
            deliver = partial(send, peer, request)
            return handle(deliver) if b"fork_server" in (request.body or b"") else deliver()

        for patch in (
            mock.patch.object(Peer, "send", intercepted),
            mock.patch("allot._owners.Owners.connected_to", return_value=None),
        ):
            patch.start()
            self.addCleanup(patch.stop)

    def assert_failed(self, executor: Executor) -> None:
        self.assertEqual(self.client.wait_for_job("batch", executor.job)[0].state, "failed")

    def test_one_that_is_cancelled_is_not_resent_and_a_late_copy_is_refused(self) -> None:
        executor = self.executor()
        executor.submit(abs, 1).result(PATIENCE_S)
        tries: list[Callable[[], Reply]] = []
        cancelled = threading.Event()

        def delay(deliver: Callable[[], Reply]) -> Reply:
            tries.append(deliver)
            cancelled.wait(PATIENCE_S)
            return LOST if len(tries) == 1 else deliver()

        self.intercept(delay)
        future = executor.submit(abs, 2)
        wait_until(lambda: tries)
        self.assertTrue(future.cancel())
        cancelled.set()
        executor.shutdown()
        self.assertEqual(len(tries), 1)
        self.assertEqual(tries[0]().body["tasks"][0]["status"], "conflict")
        self.assert_failed(executor)

    def test_one_that_is_cancelled_is_found_by_its_key_if_the_pool_has_it(self) -> None:
        executor = self.executor(NEVER)
        self.intercept(lambda deliver: deliver() and LOST)
        future = executor.submit(abs, 1)
        wait_until(lambda: list(self.client.tasks("batch", job=executor.job)))
        future.cancel()
        self.assertEqual(self.client.task(f"{executor.job}:0", 30).state, "cancelled")
        executor.shutdown()
        self.assert_failed(executor)

    def test_one_whose_resend_is_refused_does_not_stay_behind(self) -> None:
        replies = iter([LOST, Reply(401, {}, AllotError("unauthorized", "no such token"))])
        self.intercept(lambda deliver: deliver() and next(replies))
        executor = self.executor(NEVER)
        self.assertIsInstance(executor.submit(abs, 1).exception(PATIENCE_S), AllotError)
        self.assertEqual(self.client.task(f"{executor.job}:0", 30).state, "cancelled")

    def test_a_cancel_that_comes_too_late_still_fails_the_job(self) -> None:
        with mock.patch("allot._tracker.Tracker._on_result"):
            executor = self.executor()
            future = executor.submit(abs, 1)
            wait_until(lambda: Executor.task_id(future))
            self.client.wait(f"{executor.job}:0")
            self.assertTrue(future.cancel())
        follower = self.client.run(TaskRequest("batch", sleep_ms=1, after=[executor.job]))
        self.assertEqual(follower.state, "cancelled")

    def test_a_shutdown_that_cancels_during_a_stall_still_fails_the_job(self) -> None:
        executor = self.executor()
        executor.submit(abs, 1).result(PATIENCE_S)
        self.client.wait_for_job("batch", executor.job)
        send, waited = Peer.send, threading.Event()
        targets: list[str] = []

        def stalled(peer: Peer, request: Request) -> Reply:
            targets.append(request.target)
            return send(peer, request) if waited.is_set() else LOST

        def warn(*_: object) -> None:
            """The stall ends once a try to fail the job has used up its patience."""
            if any("revision" in target for target in targets):
                waited.set()

        with (
            mock.patch.object(Peer, "send", stalled),
            mock.patch("allot._canceller._log.warning", warn),
        ):
            executor.submit(abs, 2)
            executor.shutdown(cancel_futures=True)
        self.assert_failed(executor)

    def test_a_callback_has_its_authors_context_and_may_raise_anything(self) -> None:
        added = threading.Event()
        self.intercept(lambda deliver: deliver() if added.wait(PATIENCE_S) else LOST)
        executor = Executor("batch", Client(self.urls[0], self.token))
        seen: queue.Queue[int] = queue.Queue()

        def callback(_: object) -> None:
            seen.put(decimal.getcontext().prec)
            raise asyncio.CancelledError

        with decimal.localcontext(decimal.Context(prec=3)):
            executor.submit(abs, 1).add_done_callback(callback)
        added.set()
        with self.subTest("context"):
            self.assertEqual(seen.get(timeout=PATIENCE_S), 3)
        (closing := threading.Thread(target=executor.shutdown, daemon=True)).start()
        closing.join(30)
        self.assertFalse(closing.is_alive())

    def test_a_map_starts_to_read_its_arguments_once(self) -> None:
        class Draining(list[int]):
            def __iter__(self) -> Iterator[int]:
                return iter([self.pop() for _ in range(len(self))])

        for size in None, 1, 2:
            values = self.executor().map(abs, Draining([-1, -2]), chunksize=size)
            self.assertEqual(list(values), [2, 1])


class BehindAGatewayTest(unittest.TestCase):
    def submit_through(self, errors: list[object]) -> None:
        class Gateway(FakePeer):
            def do_POST(self) -> None:
                tasks = [{"id": "1", "key": key, "status": "duplicate"} for key in self.read_keys()]
                if errors:
                    self.reply({"error": errors.pop()}, 502)
                else:
                    self.reply({"tasks": tasks})

        url = Gateway.serve(self)
        while len(errors) > 1:
            [sent] = Client(url, "token", patience_s=0).submit([TaskRequest("a", ["true"])])
            code = sent.error and sent.error.code
            self.assertEqual((sent.status, code), ("unknown", "unavailable"))
        self.assertTrue(Client(url, "token").submit([TaskRequest("a", ["true"])])[0].stored)

    def test_an_error_in_the_gateways_own_form_leaves_a_task_in_doubt(self) -> None:
        self.submit_through(["down", "down", None, ["down"], {"code": 502}, {"code": "NoBackend"}])

    def test_resending_leaves_the_programs_random_numbers_alone(self) -> None:
        before = random.getstate()
        self.submit_through([{"code": "unavailable"}])
        self.assertTrue(random.getstate() == before)
