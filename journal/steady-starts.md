# What a start waits for in a steady fleet

**Problem.** With 4,000 workers and nine stable peers, 0.9.0's median wait was 32 ms and its worst lane's p99 213, where the hardware allows 8. A fifth to three fifths of the slowest waits had never been explained.

## Splitting the wait

A result's `slow_start` begins when the shard has the task. We meant to add the earlier stages to it, and did not. The way from the gateway to the owner can be measured without comparing clocks only as a round trip, which is known after the task was stored. And typical starts, which have no `slow_start`, need the split too. So a submission's answer has the header `Server-Timing`, and `blackbox/starts` prints the whole way of the middle fifth and of the slowest 1%.

These are the means of the middle fifth in ms, on five stable peers and 1,200 hollow workers on four cores, with loopback for a network:

| | Wait | HTTP thread | For the loop | Gateway, with the job's record | To the owner and back | Owner, with the commit |
| --- | --- | --- | --- | --- | --- | --- |
| No job | 3.9 | 0.3 | 0.2 | 0.2 | 0.6 | 1.8 |
| In a job | 6.5 | 0.4 | 0.2 | 2.7 | 0.5 | 1.9 |

With 10,000 workers, 1,000 lanes and 6,400 starts a second on separate machines, half of the urgent tasks were in jobs. Their means were:

| | Wait | Client's way | HTTP thread | For the loop | Gateway, with the job's record | To the owner | Commit | Launch | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Middle fifth | 21 | 1.7 | 0.3 | 0.9 | 5.1 | 0.8 | 7.0 | 2.7 | 2.1 |
| Slowest 1% | 112 | 3.5 | 0.9 | 8.1 | 51.9 | 7.9 | 18.4 | 2.5 | 19.2 |

A job's opening took 12 to 16 ms at the median, a submission's call and commit 8, and a call with no commit 4.

## Messages

Counted in the simulator, with one seed: nine stable peers, 4,000 workers, and 120 urgent tasks a second, half of them in jobs. *Full* adds sixty backlogs of 50 ms to 10 minutes, in their seconds 30 to 60. Each figure is for one stable peer and second, and each change acts on its own kinds of message.

| Change | What | Before | After |
| --- | --- | --- | --- |
| A backlog's commits wait up to 100 ms, and not 25 | Parcels sent, full | 821 | 676 |
| | Syncs, full | 511 | 419 |
| Idle workers rest while only trickles bid | Offers heard; refusals sent, idle | 294; 780 | 150; 177 |
| Workers ask for the date once a minute, and not every 10 s | Questions heard | 89 | 0 and 28 in the two windows |
| All three | Turns of the loop, idle; full | 2,254; 2,710 | 1,683; 2,376 |

- **Commits.** At 60 starts a second few writes met within 25 ms, and under 80 a second none waited at all. The wait is still at most 1/200 of the lane's usual length. So the result of a backlog's task of over 5 s can now come up to 75 ms later. In a story with 100 such starts a second, each takes 2.9 parcels, where it took 11.4.
- **Idle workers.** An urgent task that waited for an instant at its decider's tick was gossiped as a bid. That recalled every idle worker of the pool. A lane within its share finds free slots by itself, so in a large pool its bid recalls nobody, unless it is blocked or wants over eight slots.
- **The date.** A worker keeps the pool's date by its monotonic clock, and asks at once when its own date differs. It now follows a jump of most stable peers' dates within a minute.

**A design that lost.** A tick walks all of an owner's runs, which takes 1 to 4 ms four times a second. "Tick a large pool's shards in turns of their own" split it. Each shard's top-ups and letters then left in their own packets, which cost 63 more messages and 100 more turns a second. It is removed. The tick's hashing of shapes, a quarter of its time, is cheaper instead.

## Sleep

`Pacer` took a fleet's thousand links for a flood of packets, and slept for up to 25 ms a turn. It now counts only links with 20 writes in the last second, also for its longest turn, so eight other stable peers allow 5.6 ms at most. We kept it, as it [gained a fifth or more on 27 equal peers](packets.md), which we could not time again. Its gain in a fleet was not timed alone.

## The collector

On separate machines, G1 paused 0.9.0's stable peers for 11 ms every 1.5 s, and for 20 ms more at each remark. It kept a heap of 237 MB around 90 MB of live data, so it marked again every 4 s. It grows a heap only while pauses take over 1% of the time, and so settles there. A peer with `--slots 0` now keeps five times what is live, with up to 384 MB young. That costs memory. With 10,000 workers a stable peer then took 1.6 to 1.8 GB, where an earlier run had 0.8 to 1.45, and its young pauses had a median of 7.7 ms and a p99 of 33, where that run's pauses had 16 and 62. Each peer still had about 22 remarks, of 16 ms at the median. Those were other machines, and much else had changed.

In one pool of 1,200 workers, two peers with those flags had 26 and 33 young pauses in their two minutes, and three without them had 46 to 53. The two also had a lower tenuring threshold and `-XX:-ClassUnloadingWithConcurrentMark`. Each peer had one remark, which took them 0.8 and 6 ms, and the others 4.5 to 21. We left those two flags out. Without class unloading only a full collection frees compiled code, which a peer that runs for weeks needs.

## Reads

A rarely used path runs on cold caches. On separate machines the opening of a job took about 1 ms of its home's thread, and half of that was in RocksDB, which was asked for the same eight rows each time. The submission and the settlement read them again. `ColdReads` now keeps the last 256 KB that its rehearsals found, and follows the shard's writes. On a young pool of three stable peers, whose rows were all in RocksDB's memory, the gain was within the noise: the opening took 3.0 and 2.7 ms with it, and 3.6 and 2.8 without, in turn.

## Short tasks

The first 130 fixes after 0.9.0 cost `short-tasks` nothing that we could see. These are thousands a second on 32 cores, in turn, with the seconds for which the host withheld CPUs in brackets:

| 0.9.0 | 0b7b372a1 |
| --- | --- |
| 79.6 (4), 89.0 (9), 68.7 (365) | 85.5 (1), 36.3 (679), 72.5 (159) |

Finding that a new task's key is new took 17 and 19% of the protocol threads, in two profiles of three peers on four cores. On a busy loop, a call that waits in its lane's line at the intake now has other threads look its keys up meanwhile (`AbsentRows`). The shard drops what they found of any key that it writes, and the call waits for them for 20 ms at most. At first idle loops did so too, which only delayed their calls, and failed three stories. The small calls of a quiet lane, and those deep in a flood, look for themselves as before. That left 6%, and 1.5% for the bookkeeping. Those four cores were full, so their rate was the same: 38,700 before and 37,500 after, with 0.090 and 0.093 ms of CPU for a task in all.

With all the changes of that day, in turn on 32 quiet cores, and with the load cut to 32 s of which 16 count:

| | 0.9.0 | Now |
| --- | --- | --- |
| Thousands a second | 78.3, 80.5, 85.3 | 82.2, 88.8, 83.7 |
| Acceptance, p99 in ms | 875, 533, 772 | 520, 437, 395 |
| CPU for a task, in ms | 0.187, 0.177, 0.162 | 0.199, 0.188, 0.183 |

No run had a violation. So it is no slower, but its 4% lie within the noise, and each task takes 6% more CPU. **What 0.9.0 lost to 0.8.0 is not won back.**

**A design that lost.** "Encode into a buffer that is used again" was in that last profile. Encoding took 8.6% of the protocol threads with it, and 8.3 and 10.3% without. It also needs an atomic field in code that is kept free of threads, so it is removed.

## The main job

`./allot bench workloads/main-job.json --json` ran uncut on 32 cores. The three builds ran in turn, three times each, with no warm-up. No run had a violation, a lost or refused task, a second result, a double charge, a repeated start or a removed peer.

| | ad39fcbbe (0.9.0) | 5a4bc7f | bc4f91555 |
| --- | --- | --- | --- |
| Seconds that the cores waited for the host | 285, 1, 6 | 125, 5, 2 | 45, 11, 6 |
| Median start wait, ms | 6.3, 4.7, 4.7 | 5.3, 5.0, 5.1 | 4.9, 5.2, 4.9 |
| Its p99 | 25.8, 10.4, 9.8 | 15.4, 10.9, 12.2 | 9.9, 10.6, 10.2 |
| The longest | 48, 46, 15 | | 21, 19, 16 |
| Slots busy, % | 99.92, 99.95, 99.95 | 98.79 in each | 99.94 in each |
| The worst share error, % | 1.1, 1.3, 0.8 | 10.5, 3.5, 1.4 | 0.4, 1.0, 0.4 |
| Among lanes due 20 slots | 0.6, 0.8, 0.6 | 0.4, 0.4, 0.3 | 0.4, 1.0, 0.4 |
| CPU for a task, ms | 16.6, 14.4, 14.3 | 13.5, 13.1, 13.5 | 14.8, 15.6, 15.0 |
| The median peer's memory, MB | 263, 263, 264 | 175, 173, 175 | 267, 264, 268 |

The first round was disturbed by the host. **In the two quiet rounds, the median wait is 0.2 and 0.5 ms longer than 0.9.0's, and a task takes 5 and 8% more CPU.** The p99 is within 0.4 ms. We did not trace that. This pool has 32 stable peers and no worker-only ones, so most of the changes for fleets do not reach it.

Beside the first working commit, the median is level, the p99 is a little shorter, and a further 1% of the slots are busy. That takes 10 to 19% more CPU and half as much memory again.

## What stands in the way

- **A start into a job takes ten hops and two syncs.** With hops of 1.15 ms and a launch of 2.7, that is over 15 ms before any peer has computed. The opening must be durable before the task is stored, or a home that fails could seal a job whose task then runs. To overlap the two commits, a shard must store a task as tentative, and a new owner must ask the home about it. That is not built. Nor is a smaller step: an opening still waits if its shard has two batches uncommitted, where an urgent claim may be the fourth.
- **Check-ins and parcels are three fifths of what is left.** Fewer check-ins would detect failures later. Feeding two of five seats lazily would let one slow replica delay commits. Letting settlements wait would delay the ends of more jobs after a takeover. These were only reasoned about.
