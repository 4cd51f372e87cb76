# Wide tasks need only the memory that their like have used

Figures are simulated, from one run each, unless they say otherwise. Commit df6400e8 has the rules that lost, behind flags.

## The problem

The black box's `drawn-mix` failed with seed 1. A lane of one-second tasks, each with the whole memory of the only large peer as its limit, got 1.6 of its 4 slots. We turned the scenario's first 60 seeds into workload files. Eight failed in the simulator, and seed 1 in the same way, with 82% of the slots busy.

A task that may be slowed lends the memory that it does not use. So a small task could start beside the wide one. But the wide task's successor needed its whole limit, and two megabytes kept it out. Its lane then cleared the peer for ten seconds, ran a task or two, and lost it again.

## What was tried

| Rule | Seed 1: worst lane; slots busy | Seed 10 |
| --- | --- | --- |
| None | 65% short; 82% | 14%; 89% |
| Longer turns: only a lane that has been worse off for minutes may shut out a wide one | 12%; 88% | 8%; 93% |
| A wide task needs room only for what its like have held | Within 5%; 99.9% | Within 5% |

Longer turns cannot win. Clearing a peer costs about 50 slot-seconds here, so a round of turns must take 100 s to lose under 5%. But a ten-minute window is within 5% only if a round takes under a minute. They also mended none of the drawn workloads that the last rule left.

Two more rules for reservations gained nothing that chance could not: letting only a lane that had long been worse off take a reservation over, and moving a reservation away from a peer that keeps being refilled.

## The rule

A worker remembers the peak memory of each lane's wide tasks that succeeded. The lane's decider hears of it with the next offer, and tells other peers with its bids. A wide task that may be slowed then needs that much, with room for any one neighbour to reach its limit. The banker's rule still holds the sum of the ceilings, so a task that grows beyond its like is paused, and nothing is killed.

That risk is not new: such a task lent the same memory 450 ms later anyway. Tasks within their sure share still need their whole limit, as they must never be paused. A lane's first wide task needs it too, so it can still wait minutes.

Telling the other peers mended seed 71355 of the share swarm, where a lane had run on two of four peers. On seed 70591 the rule did harm: a lane of bursts, which had been 14% short, is 26 to 68% short, by build. We did not find why.

**A bug beside it.** A task was admitted if it fitted beside the borrowers with 1/32 of what they *held* as headroom, but the banker first gave them 1/32 of their *limits*. So a lender that just fitted was paused until a borrower ended. That was seeds 70171 and 70320.

## The scenario was wrong too

With the rule, real peers still failed: the lane had "2.06 slots". But it had been charged for 5.1. The scenario's commands sleep, so they go on at any speed, and [the promise](../docs/guarantees.md#4-fairness) counts that progress as service. The check multiplied by the speed.

| Real peers, seed 1, on crowded cores | What the lanes a, b, c and d were charged, over their dues |
| --- | --- |
| The deciders before | 0.97, 0.98, **0.41**, 1.02 |
| 0.6.0 | 1.26, 1.25, **0.98**, and no task of d succeeded, which we did not trace |
| With the rule | 1.27, 1.27, 1.28, 1.01 |

Lane d has GPUs, and is never slowed. The new check, `sleepers_get_their_due`, counts progress. A lane that is never slowed must be within 5% of its due. The others may have more, but must be within 5% of the same multiple.

## Room under a cap

A wide task that waited for a peer kept its room under a cap, or in the sure share, for minutes. Tasks of under 10 s now use that room until a peer's price shows that the wide task fits. If none has ended yet, one runs to find out. A shape that is not owed a start keeps no room in the sure share at all, which was seed 71346.

The first version asked for prices again at once while it waited for the cap, and so hung the simulator.
