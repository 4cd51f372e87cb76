# A zone comes back, and a pool comes back

## The problem

With 4,000 workers on 0.9.0, starts had a p99 of 1.3 to 5 s when a zone came back. After a power cut of all stable peers, a tenth of the workers were still out of touch 22 s after the restart.

In a run on separate machines, the handshake threads of the surviving stable peers were three quarters busy for 3 s after the heal. Those of the returning ones were for 11 s. Meanwhile the protocol threads waited for a core for 20 to 50% of the time.

**The limit** is two handshakes for each worker, one with each watcher. A returning worker made ten.

## Method

Nine real stable peers in three zones and 450 workers from `allot bench-workers` shared four cores, and `nft` cut a zone off. The kernel counted the handshakes, and a patch named the message behind each dial. Waits on so few cores show only large differences. Each figure is from one run.

## What was changed

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A worker's TLS contexts [stretched a password](bugs/tls-contexts-stalled-workers.md). | They do not. | From 204 to 3 ms for each certificate |
| The JDK checked each certificate's signature. | Bouncy Castle does, which we already shipped. | From 0.55 to 0.12 ms, and from 2.2 to 0.2 ms before the optimising compiler has run |
| A worker that was cut off pinged every stable peer, took detours, and retried all its stand-ins. | It has no broken links while it is out of touch, and its stand-ins take turns. | From nine peers called in 4.5 s to at most five, simulated. A real return still had 1,593 handshakes against 1,664, as other causes hid it. With the row above, those after a power cut fell from 19,700 to 10,700. |
| A stable peer that was no member yet [refused each worker, which dialled again](bugs/workers-kept-a-pool-from-starting.md). | Workers wait in `WorkersLine` until it is, and stable peers pass them. | Most stable peers were admitted 5 s after the last one listened, against 28. |
| A worker dialled a silent watcher both by its id and by its address, and renewed its certificate whenever it was out of touch. | Those share one dial, and it renews after a refusal. | Measured with the row above: from 1,593 to 1,171 at a return, and from 10,700 to 4,600 after a power cut |
| A removed stable peer hung up on its workers, and both ends dialled again. | It keeps those links, and the gate drops what they carry. | From 1,207 to 924 at a return |

The next table has the last five together, on one commit with and without them, and with the first compiler only. Handshakes after the power cut are counted from when all nine listened.

| | Without | With |
| --- | --- | --- |
| A return after 40 s: handshakes; their threads' CPU | 1,905; 7.2 s | 924; 2.3 s |
| The p90 and p99 of starts in those 20 s | 348; 961 ms | 299; 1,045 ms |
| After a power cut of 30 s: handshakes; their threads' CPU | 8,413; 20.1 s | 1,263; 6.7 s |
| The median start is under 20 ms again after | 23 s | 12 s |

No task ran again for the power cut in either. **The return's p99 did not improve on these four cores,** which the workers and their refilling fill by themselves. The count of 924 includes the surviving workers' links to the three returning peers.

[With 4,000 real workers](where-the-time-goes.md), and with other changes beside these, the first 5 s of a return had a p99 of 1,065 ms, and the next 5 s of 272. So the target of 250 ms is still missed. The first 5 s of the cut had 396 ms.

## At the edge of removal

A zone is removed about 15 s into a cut, and its young tasks then run again. These cuts ended just before that, with 300 workers and 400 young tasks. The two builds ran in turn.

| The cut | Without: handshakes; p99 in ms; tasks that ran again | With |
| --- | --- | --- |
| 12 s | 752; 1,280; 0 | 386; 295; 0 |
| 14 s | 1,778; 1,366; **28** | 384; 425; 0 |
| 14 s | 1,672; 2,226; **53** | 489; 738; 0 |

So fewer dials left more slack, and not less.

## Options that were not built

- **Retries that slow down to 10 s.** A parked task waits for a fixed time, so any delay loses those whose wait ends within it. The owner would have to wait longer for every dead worker, or the worker would have to know each of its deadlines. A worker still calls its two watchers every second, so `ReturningWorkerStoriesTest` finds the same edge before and after: a task of 68 s outlasts a cut of 84 s, and not one of 85. The cost is in a double fault. If both watchers have died too, and so has a stand-in, the next is tried 5 s later.
- **A fixed 100 handshakes a second.** After a power cut each stable peer owes 900, and a caller gives up after 10 s. The line serves one a millisecond, which is about as many as its thread can make.
- **Telling stable peers by their addresses.** Names, proxies and moved peers defeat that. A worker says what it is by the server name in its first packet, which costs no cryptography to read. Lying only keeps the place that all callers had before, and so do workers of 0.9.0.
- **Remembering verified certificates.** A worker's new incarnation has other watchers, and a restarted peer remembers nothing, so most would miss. The check is now an eighth of a handshake.
- **Drawing a new id that has the old watchers.** It would save about one handshake for each worker.

One wrong guess was to drop a worker's routed messages while it is out of touch. Its questions about the date then made the same second dial, so the mend belongs in the network.

## The first seconds of a cut

One run at full size had a p99 of 4,200 ms then. Its client waited 2 s for a silent peer, paused for 50 ms and tried another, so that is probably two silent peers in a row. The Python client had 856 ms in the first 5 s of a later run, on machines whose bare round trip took 7 ms. The target is 400.

`FaultFigures` gives the pool's own part, with 200 workers, four seeds, and CPU that costs nearly nothing:

| The fault | Passed over or suspected after, ms | Longest start in the first 10 s | In the 30 s after it ends |
| --- | --- | --- | --- |
| A zone is cut off | 160 to 200 | 180 | 160 |
| A stable peer loses power | 150 to 261 | 166 | 41 |
| It pauses | 153 to 258 | 168 | 244 |
| It crashes | 7 | 18 | 67 |

So no timeout, notice or job's home is to blame. One real cut with 90 workers was traced, and its longest start took 655 ms:

| Until | After, ms | Why |
| --- | --- | --- |
| A doubt reaches the sentinels | 123 | A call must first go unanswered. |
| They find the zone silent | 340 | Earlier stalls had raised their patience from 60 to 185 ms. |
| The heirs have the view | 400 | |
| They have opened their shards | 490 to 660 | Each needed only 25 to 45 ms of CPU, but this code has never run before, and six peers and their compilers shared four cores. |

Nothing was changed for this. A task that reaches a worker in the moment of the cut still waits for that worker's removal, as it may have started.
