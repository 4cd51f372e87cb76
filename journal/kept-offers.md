# Kept offers: bounding an owner's fan-out

**The problem.** A task's CPU grows with the number of peers, as [every owner talks to every worker](packets.md). We counted the messages of 16 peers of 100 slots under the lanes of `short-tasks`.

We had expected shards to refill the slots that their tasks free. But clients send in batches, and a shard's queue is mostly dry when an offer comes. The offer then went from decider to decider, and was declined. The next batch found no offers, so 46 to 73% of the tasks went by calls, each to the worker that its key hashes to, with a notice and its answer.

## Options

| Option | Verdict |
| --- | --- |
| Lease each worker to two or three owners | Not built. Shards' loads differ severalfold, so leases would need a protocol to move them. |
| Hold the links that carry reports and orders | Not built again. It saves packets and no messages, and makes every task wait. |
| **An owner keeps offers for 0.15 to 0.3 s, and uses the largest first** | Chosen. It needs no new message. A worker offers up to three slots for each that is freed, so large offers grow and small ones lapse. |

A shard of such an owner also reports at most every 150 ms.

## What it gains

Each row is one run of 10 s, on one build with the C1 compiler. The machine was crowded, so trust the counts and not the CPU.

| For each task, on 16 peers | Messages | Socket writes | Bytes | CPU, ms |
| --- | --- | --- | --- | --- |
| No offer is kept | 3.36 | 1.67 | 3,780 | 0.72 |
| Offers are kept, and an owner's own slots go first | 1.20 | 0.80 | 3,080 | 0.54 |
| That, and a busy shard calls only at its ticks | 0.95 | 0.66 | 3,020 | 0.44 |
| The final form, on a later build | 1.68 | 0.97 | 3,230 | 0.47 |

The third run had twice the rate of the second, which may explain all of its gain. It would make tasks wait for up to 250 ms, so it is not kept. The form of the second row is commit 421bc2aa.

That form and [the codec](generated-codec.md) together were timed on 32 cores, with `short-tasks` spread over 24 peers and cut to 40 s. Each build ran three times, in turn, and no run had a violation.

| 24 peers | Thousands a second | CPU a task, ms | Worst share error over 20 s |
| --- | --- | --- | --- |
| Before | 51, 59, 64 | 0.45, 0.41, 0.39 | 10, 17, 13% |
| After | 81, 93, 91 | 0.29, 0.27, 0.27 | 22, 15, 16% |

The final form was not timed there. In `FanOutTest`, the messages that place a task fall from 6.1 to 0.55 with the first form, and to 1.07 with the final one.

## What had to change

| Fault | How we knew | Mend |
| --- | --- | --- |
| Kept offers idled slots, so the pool seemed to have slots to spare, and more were kept. | `BriefTasksTest` had 86 and 96% of its slots busy. | If lanes ask for every slot, the thread must be 40% busy: 97.5 and 99.9%. |
| A dry shard kept a full worker's offers from one with a backlog. | The 97.5%. | An offer is kept only if its worker has that many slots idle: 100%. Keeping for 120 ms did as well, and so did keeping nothing for a shard that is at its budget. |
| With its own slots first, the busiest owner also ran the most tasks. | The lanes of `SharedStartsTest` finished 1,191 tasks a second, against 1,306 with no keeping. | No preference: 1,258. Half of a task's CPU is its worker's there, which is more like a command than a sleep. |

Keeping still costs some precision. With deep backlogs, the worst of those lanes was 2.7 to 6.6% off over 50 s on four seeds, against 2.1 and 2.7% on two without it.

## The target is missed

At 4,800 tasks a second on 240 slots, 24 peers used 2.8 ms for a task and 3 peers 0.75 ms, with C1 and the first form. That is 3.7 times, where we want 1.3. Before, it was 4.2 and 0.90 ms. The 24 peers did not reach that rate.

At that load a shard's batch holds one task, and 5.2 of a task's 11 messages are replication. Only fewer owners, or batches that wait for tens of milliseconds, could merge those.

## How deciders keep their work small

These details held when the manual was shortened for 0.9.0.

**By a kept offer.** While a tenth of the pool is idle and only plain tasks of under 0.6 s wait, an owner whose thread is over 15% busy (40% if the lanes ask for every slot) keeps the offers that such tasks bring it, for up to 0.3 s. It first fills the idle slots of the workers that offer most. Its tasks so gather on a few workers, and travel in large batches.
