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
