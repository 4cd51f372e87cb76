"""Copies of a client's requests that reach real peers after its next calls."""

from contextlib import suppress
from unittest import mock

from allot import AllotError, TaskRequest
from tests.local_pool import PoolTestCase


class LateChangesTest(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}}"

    def test_no_copy_touches_what_came_later(self) -> None:
        client, transport = self.client, self.client._transport
        task = TaskRequest("a", sleep_ms=1, job="j", needs=["absent"])
        client.submit([task])
        with mock.patch.object(transport, "send", wraps=transport.send) as sent:
            client.release_job("a", "j")
            client.set_job("a", "j", priority=1)
            client.cancel_job("a", "j")
            client.close_job("a", "j")
        client.hold_job("a", "j")
        client.set_job("a", "j", priority=2)
        client.submit([task])
        client._declare_part("a", "j", "rest", last=False)

        for call in sent.call_args_list:
            with suppress(AllotError):
                transport.send(*call.args)

        [job] = client.jobs("a", "j")
        self.assertEqual((job.held, job.priority, list(job.open_parts)), (1, 2, ["rest"]))
