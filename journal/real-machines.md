# Separate machines: what the simulator and one big machine did not show

**Problem.** Peers on one machine share a kernel and a page cache, and the simulator knows no cold code. We wanted to see a real power loss, a real partition,
cold processes, and 4,000 of them.

**Method.** Virtual machines with AMD EPYC cores and 4 GiB a core, whose speed varies by up to a factor of two. Their traffic goes through a tunnel that runs on
those same cores, and the quickest round trips were 0.6 to 2 ms. `allot bench --url-file` ran on a machine of 8 cores, and was given one peer of each machine.
Settings were the defaults, with TLS and three synced copies. Every figure is from one run. [Packets](packets.md) covers throughput.

## Cold, crowded peers get suspected

`larkspur-400.json` on one-core machines, from the start of the processes through the first minutes of load. With 200 peers nearly every peer holds a replica, so this is harsher than a large pool.

| | peers a core | all members after | suspicions | healthy peers removed | p99 start wait afterwards |
| --- | --- | --- | --- | --- | --- |
| `c34b123`, 364 peers | 4 | 30 s | 44 | 0 | 50 ms |
| Owners are suspected in a second (`f408121`), 200 peers | 6 | 43 s | 134 | 3 | 61 ms |
| The same, with the compilers' threads at nice 15 | 6 | 84 s | 50 | 5, all while joining | 39 ms |
| Patience grows with each restored suspect (`fef8581`) | 6 | 48 s | 33 | 0 | not judged |

Our first guess was that a new owner's 63 handshakes delayed its links to its replicas. **That was wrong**: handshakes took under a second of CPU. The protocol thread waited 3 to 9 s for the core for
each second that it ran, and the optimising compiler took twice its CPU. Lowering the compilers' priority helped under load, but starved the quick compiler too, and doubled the time to join; it was dropped.
Excusing a peer for 4 s when it takes its first seat gave 32 suspicions against 44, but also excused a cut-off peer, and was dropped. Neither was committed. The growing patience is kept.

A start crosses about seven links, and a hop costs some 2 ms here, so the median wait is near 20 ms against the simulator's 2. After a warm-up of only 60 s the smallest lanes were 37 to 226% off their shares, as tasks last up to 10 minutes.

## One reader of the results made over a quarter of all messages

A machine with two owners moved 1,100 packets a second each way for a pool that finished 60 tasks a second. In the simulator, load reports were 48% of the messages and the result feed 28%, as it asks all 64 owners for each page.
We made the feed wait 3 ms for each owner between rounds (`12b4ec2`), without measuring that change alone. **That was a mistake**: it put `thin-lanes.json` 56% off its shares, and was undone (`5a4bc7f`).

## Power loss and partition

364 peers on 91 machines at `c34b123`. A power loss here drops unsynced writes. Of 22,980 accepted tasks none was lost, doubled or charged twice, and nothing was overspent.

| fault | what happened |
| --- | --- |
| Two machines lose power | All 8 peers were suspect within 2 s and removed after 13 more. Their allowance was back about 1 s later. |
| 112 peers are cut off for 28 s | All were removed, and were members again 5 s after the healing. On the larger side, some 35 healthy peers were suspected for a moment, and as few as 38 of 64 shards served. |
| All 91 machines lose power | No operator was needed. The last peer was admitted 53 s after the restart, and every shard served after about 80 s. |

## The first run of 4,000 peers

`larkspur.json` at `8663f2f`, on 844 one-core machines, with a warm-up of 120 s and a window of only 350 s. The starts were spread over 68 s, and all peers were members 142 s after the first.
The start wait had a median of 19.3 ms and a p99 of 47.2 ms. A crash of 205 peers, churn and a split followed. Of 471,931 accepted tasks none was lost or doubled. It taught two things.

**The split went badly for service.** Suspecting the far third took over 10 s. As few as 21 shards served, results nearly stopped for 15 s, and ten shards stayed down until the healing.
We could not say how much of that was the partition itself, which can take half a minute to reach every machine. Later runs probe it from the machines.

**Faults after the window spoil the window.** A run that is thrown away is no service, and long runs begun in the window were still going. Utilisation read 92.0% where slots were 99.8% busy.
Waiting out the longest task would hold every machine for ten more minutes, and cancelling at the window's end would leave the faults an empty pool. So the report now also gives
`with_runs_lost_later` (`9e49e1e`). We fixed before the next run that the strict figures still decide.

## 4,000 peers for the full window

`larkspur.json` at `efda4d1`, with a warm-up of 170 s instead of 300, and the full window of 600 s. We could not get 1,000 one-core machines: it ran on **150 machines with 411 cores**
(87 of four cores, 63 of one), about ten peers a core. There was no violation, and no peer stopped on an internal error. All 670,603 accepted tasks got one result.

| | as the checker counts | with the 5,603 runs that the later faults threw away |
| --- | --- | --- |
| Start wait of 17,793 tasks; clocks known to 2.1 ms | median 12.1 ms, p99 21.7 ms; 23.1 in the worst lane | the same |
| Worst share error | 4.90% | 0.11% |
| Utilisation | 95.8% | 99.84% |

The four-core machines probably explain part of the gain over the first run's wait. Nobody was suspected during the warm-up or the window.

**Starting was rough.** The processes started within 1.3 s, the pool was founded at 45 s, and all 4,000 were members at 80 s. But the machines' CPUs were full, and the view came to rest only at about 175 s,
after 735 epochs, 925 suspicions and the removal of 70 healthy peers, which joined again. For much of that time a third or more of the shards were not served. The idle reading planned for then was useless.

| a peer with no replica; medians of some 3,600 | resident | of that, not shared with files | CPU | links | sent a second |
| --- | --- | --- | --- | --- | --- |
| Running its 8 tasks | 172 MB | 115 MB | 0.49% | 9 | 930 B |
| Idle, in the 35 s after the drain | 170 MB | 113 MB | 0.50% | not read | not read |

Links and bytes are from 42 peers. The target of 100 MB is missed; these peers had all lived through that start.

| after the window | fault | what happened |
| --- | --- | --- |
| 3 s | 200 peers are killed, and start again 30 s later | At least 59 shards served throughout, and all after 12 s. The peers were removed 14 s after the kill. |
| 30 to 90 s | 100 peers get SIGTERM, and 100 join | All 100 exited cleanly. Between the kill and the split 47 live peers were suspected, and none removed. |
| 156 s | 1,275 peers are cut off for 35 s; probes saw the cut everywhere within a second | As few as 33 shards served after 4 s, 60 after 10 s, and 63 after 13 s. One stayed down until the healing, and the load's closed loops slowed to a third of their rate. The far side was removed after 16 s. All peers were back, and all shards served, 7 s after the healing. |

All 12,353 repeated runs were of removed peers. The longest stall of a lane was 5.3 s, and the slowest return of a removed peer's allowance that the audits could show took 30.5 s.

## The same start, with probes

At `2af5f2c`, after [probes and paced views](starved-or-stopped.md), 4,000 peers were started at once on 50 machines of eight cores: ten a core again, but on larger machines. One run.

| | `efda4d1` | `2af5f2c` |
| --- | --- | --- |
| Founded; all are members; the view is at rest | 45, 80, 175 s | 43, 83, 112 s |
| Epochs, suspicions | 735, 925 | 208, 112 |
| Healthy peers removed | 70 | 0 |

Four busy loops on every core for 35 s afterwards caused no suspicion. The pool had no tasks.
