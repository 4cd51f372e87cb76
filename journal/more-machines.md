# More machines: what held 80 of them back

**Problem.** At 0.3.0, 80 machines of 4 cores finished 119,000 short tasks a second, swinging from 53,000 to 243,000. The aim was 400,000.

**The ceiling.** 400 slots a machine and 50 ms tasks allow 8,000 a second on each, or 640,000. The load keeps three tasks for each slot unfinished, so 400,000 needs a task to go round in 240 ms.

**Method.** The 60 lanes of `short-tasks.json`, scaled to the pool, on [virtual machines](real-machines.md) with default settings, TLS and three synced copies. From 40 machines on, three machines ran the load, each for its own groups of lanes.
Rates are from the owners' counters, every 5 s. The machines' speed drifted by 20% within minutes. We did not run 0.3.0 beside them, and each size had one or two runs.

| machines | commit | thousands of tasks a second | range of 5 s |
| --- | --- | --- | --- |
| 10 | `8d7bdfa`, the new scheduler | 56 | 38 to 64 |
| 40 | `8d7bdfa` | 160 | 132 to 188 |
| 40 | `361c850`: no slot is taken back under congestion, a quicker codec, [lanes spread](spreading-lanes.md) | 192 | 168 to 204 |
| 80 | `1cf0ae7` | 332 | 303 to 348 |
| 80 | `55c8a62`, with the cure for the stall below | 350 | 333 to 377 |

That is 2.9 times 0.3.0's figure, and **misses** 400,000. It is at most 78% of linear, as the run on 10 machines was of older code. The gains of the single changes were not told apart.
Only the first run of 80 was judged, each load by itself: 32 million tasks and no violation. The checkers counted 294,000 a second in all, as two of their windows take in the stall.
The ten lanes of the first load were within 0.7% of their shares. A checker that sees only some lanes of several groups cannot tell their due.

## Where the time goes

On 40 machines no protocol thread was full: they ran 45 to 77% of the time. A task went round in 250 ms: 50 running, 60 to 100 waiting, about 100 from its end until the load read its result, and the rest on its way in.
A round trip took 3.7 ms and a sync 3.9, yet a commit took 20 to 30 ms on most owners and 50 to 80 on a few. A request, a page of the feed, and [rationing](taking-slots-back.md#short-of-cpu) all wait for the slowest shard.

The load itself was the first ceiling: its heap kept growing into memory that the virtual machine had yet to map, and its threads spent most of their time in the kernel. The later runs gave it a fixed heap, touched beforehand.
It now also has a follower for each lane when the pool is large, and twice the threads for its connections.

## What did not help

A throwaway build changed its switches every 15 s on one warm pool of 40. Each figure is one such period.

| thousands of tasks a second | on `8d7bdfa` | on `361c850` |
| --- | --- | --- |
| As it was | 174, 166 | 202, 182 |
| No turn shorter than 5 or 12 ms | 150; 124, 138 | |
| No rationing; shares over 5 s were then 25 to 50% off | 162, 189 | |
| That, and an offer stays with any local lane that may use it | 205, 222 | |
| While rationed and slots idle, pass no offers on (`36638b4`) | | 201 |
| Four uncommitted batches, not two | | 200 |
| Both | | 174, 186 |
| Both, with eight | | 176, 195 |

Keeping offers looked like a clear gain. Once congested lanes had stopped taking slots back, it was lost in the noise, so it was taken out. Longer turns, which [helped one-core machines](packets.md), hurt these.

## A stall that this found

When the heaviest lanes ended, the first pool of 80 stopped for half a minute, with 60,000 tasks waiting and none running. Under rationing a lane's demand fades slowly, to cover tasks that are on their way.
So a lane that was done still had a share, fell ever further behind it, and every other lane waited for it. Unseen demand is now at most what ended in the last second.
`BusyOwnersTest` showed no service at all for 12 s before that, and in the second run of 80 the other lanes went straight on.

## Many small peers

960 peers of 8 slots on the 80 machines, with 100 ms tasks, at `1cf0ae7`: 52,000 a second, or 68% of the slots. That **misses** 92%, and is 1.1 times 0.3.0's figure.
It was one run of 90 s, not judged, on cold peers that were all scraped every 5 s. We did not profile it.

## What is left

- Move shards away from the machines whose commits are slow. They are still dealt by count.
- Let a page of the feed leave without its slowest owners. A limit of 30 ms in place of 100 made results 10 to 20 ms younger for followers of many shards, in one trial.
- Replication is three quarters of the bytes sent, about 1,200 for each task.
