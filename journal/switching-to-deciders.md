# Switching to the deciders

The [deciders](one-decider.md) were built beside the classic scheduler. This file tells what stood between them and being the only one, apart from the rules of fairness. Commit `f44f3a47` is the last that has both; `-Dallot.scheduler=classic` runs the old one there. Figures are single simulated runs unless they say otherwise, and CPU times come from a crowded machine.

At the switch, 30 of the unseen seeds 60001 to 60300 failed by the old judge, against 43 for the classic scheduler. At the first full run 27 tests had failed under the deciders. Thirteen came from the rules, and the rest are here.

## A crash set all lanes slowing each other

`PeakTest` kills a third of 400 full peers, and allows 16,000 notices of unasked claims in the next 10 s. The classic scheduler sends 8,700. Each row adds to those above.

| Change | Notices | Starts by slowing, through deciders | Trickles' median wait |
| --- | --- | --- | --- |
| Gossip outlives a decider's move | 28,300 | | 353 ms |
| Common lag is added to the threshold for pressing | 28,400 | | 242 ms |
| A shard with no budget sends no backlog unasked | 28,300 | 1,913 | 193 ms |
| A new owner trusts its picture only after 3 s | 22,100 | 3,298 | 200 ms |
| Pressing goes wholly by lag relative to the mean, and first waits 1.5 s for offers | 21,800 | 161 | 41 ms |
| Absent workers that are suspected are not called again; a new decider waits for all its shards | passes | | |

My first guess, that lanes vanished from gossip, was only a part. Work lost in a crash is not charged, so every lane was suddenly 3 s behind. A lane that is behind counts its slowed tasks only for what they get, so each started more, until lanes held 2.5 times their dues. And half of the remaining notices were roll calls of dead workers.

The wait of 1.5 s first applied everywhere. A waking lane of tasks that end together then got 25 slots of 30, and 27 when it applied only to a shortfall within the square root of the due. It now also needs a pool where offers come often.

## Grants that were lost with their offers

After a silent death, 17 of 32 slots were busy where the classic scheduler had all. I guessed that one shard's refusals hid workers from the whole lane. Mending that gave 23. The rest was grants to shards whose owner had changed, each of which took an offer with it for 2 s. Doubting such a shard until it reports, and declining what cannot be obeyed, gave 32.

## Short of CPU

On four real peers on six cores, `short-tasks` ran at 39,600 a second and 0.124 ms of CPU each under the classic scheduler, and at 9,000 and 18,900 in two runs under the deciders. No simulated test showed it. Lanes that were short for lack of CPU sent tasks to full peers, and each such start set the speeds of 1,600 tasks. With congested lanes slowing nobody, and large peers setting speeds in batches, one run gave 49,000 at 0.110 ms. I did not measure the two apart. The worst share error over those 25 s was 31%, against 18%.

In `short-of-cpu` the light lane was 13% over its part of the starts, and is now within 0.1%. `BusyOwnersTest` then showed four faults of the pacing, by the slots of its light lane, which must pass 10 and has 12.8 with no pacing at all:

| Pacing | Slots |
| --- | --- |
| Slots are shared, and split equally over shards | 5.3 |
| ... split by demand | 8.0 |
| Starts are shared, as the promise says | 8.7 |
| A lane that asks for less than its part is not paced | 9.7 |
| ... nor one that has no rival | 10.1 |

At first, long transit alone counted as congestion. A thin lane behind a slow link then starved, as it got no grants. The owner's thread must now be busy too.

## Taking a pool back

A lane woke with 2,760 tasks on 400 full peers of 8 slots. It had started 2,463 after 1 s and the last after 6 s, since its four shards chose the same peers, and then searched blindly for the last places. Other lanes' median wait went from 10 to 40 ms, and p99 to 176 ms.

Now each shard has its own of the places on each peer. Then 2,746 start in 1 s and all in 2 s, with 39 refusals in place of 1,000. Tasks under a second may take the borrowers' floor, and other lanes wait 10 ms, and 45 ms at p99.

## Many lanes

The simulator's CPU for 60 s of `busy-lanes-4` was 41 s, and for `busy-lanes-1000` 126 s. Counting firm slots as they change, and setting no speeds when a successor fits, took the first to 27 s and did nothing for the second. There 57 to 65% of the tasks were slowed, since a lane due 2 slots pressed whenever it had 1. Waiting for offers took that to 4%, and the CPU to 61 s. It cost accuracy over a window of 30 s: the worst lane was 35% off and had been 3%.

Under one cap, each start made every lane decide again, and each decision read all the others twice over. Now claims are summed as they change, and only the eight earliest lanes decide again between ticks. Families of up to eight behave as before.

## A borrower that grows

`game-growth` passed under the classic scheduler, and failed after the switch. The deciders did not lend the memory of a borrower that would reach its limit within 120 s, as it would only be paused. So a team that came first with growing tasks kept the pool.

| Memory is lent unless the limit is this near | The gamer is over by | Longest pause | Verdict |
| --- | --- | --- | --- |
| 120 s | 47% | 11 s | fails |
| 45 s | 28% | 15 s | fails |
| 20 s, chosen | 22% | 30 s | passes |
| Classic | 41% | 30 s | passes |

My first guess was that the gamer's lag was being forgiven as drift. Stopping that gained one point, and I took it out again. The random seeds were tuned at 120 s.

## Smaller faults

- A trickle's reported due was 5% high. An idle shard acknowledged no order, so its decider took the allowance to be lost, and sent it again.
- Lanes that woke together started 82 tasks on 80 slots, as the first shard to report was given the whole lane's share.
- A slot that was offered before any bid was known idled for a second.
- Fault seed 21 stalled a capped lane, whose grants never got permits. Shards asked only the lane's present shards. They now ask all owners at the third try. Seed 1389, which had once stalled, passes, but its run has changed, so its cause stays unknown.

## Against the targets

These ran within minutes of the switch, before the last changes to the rules.

| Target | Result |
| --- | --- |
| Stale demand within 5% | Met: `stale-demand` has no violation, and its worst lane is 1.5% off. |
| 27,600 slots taken back in 5 s | Met in `take-back`, where the longest start wait of any watched lane is 22 ms. That file does not reproduce the 18 s of 0.6.0, so the run on 400 crowded peers above says more. |
| Twice the CPU with 1,000 lanes | Missed: 2.3 times in the simulator, and not measured on real peers. A lane that only waits still costs a report and a budget each second. |
| `short-tasks` within a tenth | Met for the rate. On 32 idle cores the medians of three runs were 84,400 a second, and 90,000 for 0.6.0. |
| `drawn-mix` agrees on real peers | Missed. Seed 1 failed twice, on crowded cores: a lane due 4 slots had 1.9 and 1.6. It was not traced, nor run under the classic scheduler. |

**Shares in `short-tasks` got worse.** In those three runs the worst lane was 21 to 27% off, against 2 to 5%. The cause is not known. The suspects are the changes that `BusyOwnersTest` led to, which all loosen the pacing, and that a pace reaches a shard once a second and not four times. `short-of-cpu` has only two congested lanes, and does not show it.

Of the other files in `workloads/`, 27 ran to their ends with no violation, and `game-growth` passes since its mend. `own-mix` is 5.5% off by the stricter reading. `game-short`, `grabber` and `grabber-memory` were stopped for lack of CPU, and the rest were not run.
