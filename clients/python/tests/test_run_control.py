"""Signals, requeues and tags, on real peers."""

import time

from allot import TaskRequest
from tests.local_pool import PoolTestCase


class RunControlTest(PoolTestCase):
    lanes = "lanes: {batch: {weight: 1}}"

    def test_a_tagged_task_is_requeued_and_then_signalled(self) -> None:
        script = "trap 'exit 7' USR1; echo ready; while :; do sleep 0.05; done"
        request = TaskRequest("batch", ["sh", "-c", script], requeueable=True, tags={"by": "ann"})
        sent, _ = self.client.submit([request, TaskRequest("batch", sleep_ms=1)])
        assert sent.id is not None
        self.await_attempt(sent.id, 1)
        self.client.requeue(sent.id)
        self.await_attempt(sent.id, 2)
        self.client.signal(sent.id, "USR1")

        result = self.client.wait(sent.id).result
        assert result is not None
        self.assertEqual((result.attempt, result.exit_code), (2, 7))
        self.assertEqual([task.tags for task in self.client.tasks(tag="by=ann")], [request.tags])
        later = self.client.tasks(tag="by=ann", finished_since_ms=result.finished_at_ms + 1)
        self.assertEqual(list(later), [])

    def await_attempt(self, task_id: str, attempt: int) -> None:
        while self.client.task(task_id).attempts < attempt:
            time.sleep(0.05)
        next(self.client.logs(task_id, attempt, follow=True))
