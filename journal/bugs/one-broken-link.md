# One broken link stranded results, permits and jobs (history-12, core-2, core-3, core-6, core-7)

**Found by** a model tester of clients' records under faults (history-12), and by a model tester of the core, who showed four more forms on real peers.

**How it showed.** The packets between just two peers were dropped, and both stayed `up`.

| The two ends | What happened |
| --- | --- |
| A worker and its task's owner | The result was never recorded, and a cancelled command ran on. |
| Two owners of a capped lane | The cap's permits were all sent into the broken link, and the lane stopped. |
| An owner and the richest shard's owner | A plain lane ran out of allowance on an idle pool. |
| A peer and its home | The peer reached no shard, while `/readyz` said that it was ready. |
| Two owners of one job | Tasks with `after` or `max_running` waited for ever. |

**Cause.** Only replication told membership that it needed a link. Everything else repeated itself on the dead link without end.

**Fix.** `BrokenLinks` pings a peer when something was sent to it in the last second and nothing came back. After three unanswered pings, `Router` sends that peer's messages through a third peer, until a ping is answered. It does so only while the pool trusts the peer, so a crash takes the usual course. One mend in the router covers every kind of message.

The other option was to call `Membership.need` from each sender, so that one end is suspected. That suspends a healthy peer's tasks and may remove it, and each sender would need its own test of silence. It was not built.

**Wrong guess.** I took the router for the whole cause. The story for `after` still failed, since one of its two owners was the proposer. The answer to an inquiry for the latest view is a message of membership, which does not pass the router. Once an inquiry has waited 500 ms, its answer now also goes through another voter, drawn anew each time.

**Cost.** A link that carries traffic only one way gets a ping about every two seconds. A broken link delays messages by about 4 s, and a held call by its hold, up to 20 s for `after`.

**Tests.** `BrokenLinkStoriesTest`. `Means.LOCAL_SHARE` cut a worker from its owner to show what it does with no word from one. It now also loses the messages that go around the cut, and asserts the same.
