"""Copies of a client's requests that reach real peers after its next calls."""

from contextlib import suppress
from unittest import mock

from allot import AllotError, TaskRequest
from allot._peer import Request
from tests.local_pool import PoolTestCase


class LateChangesTest(PoolTestCase):
    lanes = "lanes: {a: {weight: 1}}"

    def test_no_copy_touches_what_came_later(self) -> None:
        client, transport = self.client, self.client._transport
        task = TaskRequest("a", sleep_ms=1, job="j", needs=["absent"])
        client.submit([task])
        original, harmless = transport.send, Request("GET", "/v1/jobs")
        with mock.patch.object(transport, "send", wraps=original) as sent:
            client.release_job("a", "j")
            client.set_job("a", "j", priority=1)
            # A cancel that had arrived would have closed the job, so this one is only kept.
            sent.side_effect = lambda request: (
                original(request) if request.method == "GET" else original(harmless)
            )
            client.cancel_job("a", "j")
            sent.side_effect = None
            client.close_job("a", "j")
        client.hold_job("a", "j")
        client.set_job("a", "j", priority=2)
        client.submit([task])
        client._declare_part("a", "j", "rest", last=False)

        for call in sent.call_args_list:
            with suppress(AllotError):
                transport.send(*call.args)

        [job] = client.jobs("a", "j")
        self.assertEqual((job.held, job.priority, list(job.open_parts)), (2, 2, ["rest"]))
