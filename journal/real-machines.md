# Separate machines: what the simulator and one big machine did not show

**Problem.** The simulator charges nothing for CPU or packets, and peers on one machine share a kernel and a page cache. We wanted to see
a real power loss, a real partition, cold processes and 4,000 of them.

**Method.** Virtual machines with one AMD EPYC core and 4 GiB, whose speed varies by up to a factor of two. Their traffic goes through a tunnel
that runs on that same core, and the quickest round trips were 0.6 to 1.4 ms. `allot bench --url-file` ran on a machine of 8 cores and was given one peer
of each machine. Settings were the defaults, with TLS and three synced copies. Every figure is from one run.

## Rehearsal: 364 peers on 91 machines

`larkspur-400.json` at `c34b123`, with 60 s of warm-up and a window of 270 s. We asked for 100 machines and got 91.

| | |
| --- | --- |
| From founding until all are members | 16 s. Before that, four JVMs on a core take 14 s to start. |
| Start wait | median 20.8 ms, p99 49.7 ms. Clocks are known to 2.9 ms. |
| Worst share error | 0.92% among lanes due 20 slots; 37% for one lane due 4.9 |
| Utilisation | 98.9% |
| A peer with no replica, under this load | 124 MiB, 0.9% of a core, 9 links, 1.2 kB sent a second |

The simulator's median is 1.7 ms. Here a start crosses about seven links, and even the quickest tenth of the acknowledgements took 16 ms, so a hop
costs some 2 ms. The 37% probably comes from the short warm-up, as tasks last up to 10 minutes: the simulator is 85% off after a warm-up of 40 s.

### One reader of the results made over a quarter of all messages

A machine with two owners moved 1,100 packets a second each way for a pool that finished 60 tasks a second. We counted the messages in the simulator:

| load reports | result feed | beats | requests for loans | the rest, tasks included |
| --- | --- | --- | --- | --- |
| 48% | 28% | 10% | 8% | 6% |

The feed asked all 64 owners for every page, through one relay. We made it wait 3 ms for each owner between rounds (`12b4ec2`), without measuring that change
alone. **That was a mistake**: it put `thin-lanes.json` 56% off its shares, and was undone (`5a4bc7f`). The runs on 5 to 40 machines and on 4,000 peers had it. The load reports, 16,000 a second, stay as they are.

### Healthy peers are suspected when a cold pool is busy

There were 44 false suspicions in the first minute, and none in the five minutes after. All were restored within 13 s, so nobody was removed.

Our guess was that a new owner's 63 handshakes delayed its links to its replicas, which then accused it. **That was wrong.** With the evidence logged, 58 of 59
suspicions had a silent neighbour link in them, and 49 had nothing else. Handshakes took under a second of CPU. The protocol thread waited 3 to 9 s for the core for each second that it
ran, and the JIT compilers took more CPU than it did.

We then tried to excuse a peer for 4 s when it takes its first seat. Joining had 32 suspicions, against 44 and about 50 without it, and two membership tests failed, as a cut-off peer
that is given a seat is excused too. That was too little to pay for slower detection, so it was dropped without a commit. Cheaper cold code, such as an
ahead-of-time cache, is what we would try next.

### Power loss and partition

One run of 150 s under the same load. A power loss here drops unsynced writes. Of 22,980 accepted tasks none was lost, doubled or charged twice, and nothing was overspent.
The 3,724 repeated runs were all of removed peers.

| fault | what happened |
| --- | --- |
| Two machines lose power | All 8 peers were suspect within 2 s and removed after 13 more. Their allowance was back about 1 s later. |
| 112 peers are cut off for 28 s | All were removed, and were members again 5 s after the healing. On the larger side, some 35 healthy peers were suspected for a moment, and as few as 38 of 64 shards served. |
| All 91 machines lose power | No operator was needed. The last peer was admitted 53 s after the restart, and every shard served after about 80 s. Some 90 peers were suspected on the way. |

In one later start a peer never joined. Our script had started it while peers of the previous pool, with the same key, still ran, so it had taken that pool's id.
`allot status` said so.

## Throughput on 5 to 40 machines

The 60 lanes of `short-tasks.json` at `12b4ec2`, one peer of 800 slots on each machine, 90 s of warm-up and a window of 40 s. No run had a violation.

| machines | tasks a second | of linear | worst share error |
| --- | --- | --- | --- |
| 5 | 22,458 | | 8% |
| 10 | 36,821 | 82% | 22% |
| 20 | 60,628 | 67% | 30% |
| 40 | 83,522 | **46%**; the aim was 80% | 36% |

The machines were idle for under a tenth of the time, with a few exceptions, and no thread of the load used over 60% of a core when we looked. Each owner talks to every worker, so more machines
mean smaller batches. One machine of the 5 received 716 packets a second and spent 20% of its time in the kernel; one of the 40 received 2,300 and spent 45%. The tunnel makes a packet
dear, so a plain network should do better, but we have not shown that. Holding messages back for a few milliseconds when the core is full is untried.

Shares are poor here, as they are on one machine whenever the peers' CPU is the limit and most slots idle.

## 4,000 peers on 844 machines

`larkspur.json` at `8663f2f`. Of the 983 machines that we meant to use, 844 came up, so 624 of them ran five peers and the rest four. Getting them took 23 minutes instead of the 11 that we had planned,
so the warm-up was 120 s instead of 300, and the healthy window 350 s instead of 600. The checker therefore measured fairness but did not judge it.

The processes started within 68 s of each other, and the pool was founded 99 s after the first. All 4,000 were members 42 s after that, in 22 epochs.
Joining and the first minute of load had 137 false suspicions and no removal. The healthy window had neither.

The same records were judged over three windows, by changing `warmup_s` and `run_s` in a copy of the history. The first was fixed before we saw any result.

| seconds | start wait, median | p99 | worst share error | utilisation |
| --- | --- | --- | --- | --- |
| **120 to 470, healthy** | 19.3 ms | 47.2 ms; 53.5 in the worst lane | 3.2% | 92.0% |
| 300 to 470 | 18.5 ms | 42.9 ms | 4.3% | 87.9% |
| 120 to 635, with the faults | 20.0 ms | 12.1 s | 3.8% | 88.3% |

The checker counts no service for a run that is later thrown away, and the faults threw away 12,752 runs, many of them begun inside the window. Counting every recorded run, slots were 99.8% busy from 120 to 470 s.
The same loss is probably much of the share error, but we did not separate it. The faults should have come 10 minutes after the window, the length of the longest task.

A peer with no replica, running its 8 tasks, had 127 MiB, 0.8 to 1.3% of a core, 9 links and 1.1 to 1.2 kB sent a second: much the same as among 364. We took no reading with the pool idle.

| at | fault | what happened |
| --- | --- | --- |
| 472 s | 205 peers are killed; 174 start again 30 s later | Nearly all were suspect within 2.5 s, and removed after 13 more. Watched tasks waited up to 3.9 s for an acknowledgement. |
| 522 to 582 s | 43 peers get SIGTERM, and 43 join | Such waits reached 0.7 s before the split. 24 left cleanly. The other 19 reached the end of their grace during the split, and exited before the pool had let them go. |
| about 598 s | A third of the machines are cut off, for about 30 s | **This went badly for service.** Suspecting the far side took over 10 s, against 6 simulated. Hundreds of peers were suspected and then restored, and 501 froze their tasks for a while. As few as 21 shards served, results nearly stopped for 15 s, and ten shards stayed down until the healing. All 1,328 peers that rejoined were back, and every shard served, some 35 s after we ordered the healing. |

Our partitions take up to half a minute to reach every machine, and a tunnel that has been idle can delay its first packets by seconds. We cannot say how much of the split's slowness is theirs.

**No promise was broken.** Of 471,931 accepted tasks none was lost, doubled or charged twice, and nothing was overspent. Another 986 were never accepted before the load ended. Every repeated run was of a removed peer,
and no peer stopped on an internal error. The slowest return of a removed peer's allowance that the audits could show was 56 s, close to the limit of 60; audits are not whole during a split.
