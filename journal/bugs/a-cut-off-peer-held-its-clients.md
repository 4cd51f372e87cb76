# A stable peer that was cut off held its clients for seconds (no id)

**Who found it.** [The course of faults on 4,000 workers](../full-size-through-faults.md). Its client could still reach the zone that was cut off, where earlier runs had cut the client off from that zone too.

**How it showed.** In the 6 s from the cut, about a third of the submissions took 3.5 s, and some took 7 or 8 s. The other stable peers had taken over all shards after 0.5 s.

**The cause.** A peer takes 5 s to know that it is out of touch. Until then it answered its clients' probes as if it were well, and held each call until that call's limit. A client that gave up on one such peer could go on to the next.

**The fix.** The router already doubts an owner that owes it an answer. If four doubts in a row bring neither an answer nor a view that marks the owner, the peer now sends `Allot-Slow`. Both clients already leave such a peer in the middle of a call, if another is well. No message or format changes.

**What failed.** The first form counted any silent owner. Where a shard must wait for a new owner, the large side of the cut then sent clients away, towards the small side. An owner that the view has marked now does not count, as only the large side gets such views.

**What it gains.** Seven real peers shared three crowded cores, and two were cut off from the others while three Python clients sent 30 keyed tasks a second. These are the 10 s from the cut, in two runs of each.

| | Calls over 1 s, of about 296 | The longest, s |
| --- | --- | --- |
| Before | 12 and 42 | 2.1 and 7.2 |
| After | 4 and 13 | 1.5 and 2.5 |

So the runs overlap, and the target of 400 ms is still missed. A caller that ignores the header gains nothing.

**The test.** `CutOffGatewayStoriesTest`. Its first story fails without the fix, and its second is the case that the first form got wrong.
