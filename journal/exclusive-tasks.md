# Nothing runs beside an exclusive task

`--exclusive` took every slot of a peer, but slots can be lent twice. The task started beside the borrowers that it had slowed, and while its own lane borrowed, lenders started beside it. People ask for it to time a benchmark, or because a program binds a fixed port, and both went wrong in silence.

| option | verdict |
| --- | --- |
| Refuse any task that would share a peer with one that has all its slots | [Tried before](bugs/a-steps-children-ran-on.md), in three lines. It also caught tasks that are merely as wide as a peer, which failed three tests of `PeerRoomTest`. Nothing cleared a peer for the task, and the deciders still took it for one that can be slowed. |
| Evict the borrowers | Their lanes have not agreed to lose work. Those that are preemptible are evicted now. |
| **Treat the empty peer as a device** | Built. |

`Shape.slowable` is false for an exclusive task, so it takes turns, reserves a peer and runs up debts as a GPU task does, with no new rule in the deciders. The worker wants an empty peer for it, counts every task in its forecast of when that will be, and lets only brief tasks backfill.

The price is a wait. In `ExclusiveTaskStoriesTest`, a lane of weight 9 starts its three tasks only when the borrower's tasks of 60 s end. A lender also waits for a borrower's exclusive task, where it used to slow it. The promise of fairness already excuses both waits for GPUs.
