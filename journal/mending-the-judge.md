# Mending the judge

0.6.0 failed 43 of the share swarm's seeds 60001 to 60300, and a central scheduler with no delays still failed 23. So a failure did not say whether the scheduler or the judge was wrong. A study found the judge unfair in three ways, and too kind in a fourth. All figures here are simulated, one run a seed. On 300 seeds, a difference of five or so is chance.

The old rules stay as `JudgeRules.OLD` while two schedulers are compared, and the tests use them. A run is played once and judged twice. The old rules still give the study's figures exactly: 43 fail, 35 off, 10 off by half.

## Dues that whole tasks can reach

A lane with a cap of 7 and tasks of 4 slots was due 7. Tasks of 5 and 6 slots that cannot be slowed were due to share peers of 8. Counted devices raised the same question, as one task may take 1 slot with its GPU and another 12.

One idea covers all three. Choose a size of place. A peer or a cap has a whole number of such places, a task fills a whole number, and no schedule fills more than there are. Each size that some task needs gives one linear limit, and the bisection that already froze full sets of slots now freezes these too. An exact answer needs an integer program for each of 7,200 steps, so we did not try it. The limits are necessary and not sufficient: memory and odd mixes of widths can still make a due unreachable, and the excuses cover that.

We first meant to treat devices as tiers of slots, like widths. That is wrong for two kinds of device on one peer, which would have shared a tier.

## No foresight

The old judge leaves out, on every peer, the tasks that should not have started. A wide lane is so owed whichever peer would have cleared first. The test has a lane that is due two whole peers wake on 40 that are full of tasks of 20 to 600 s. Now each peer that drains for the lane excuses one task. The work lay in saying what draining is.

| a peer drains if | the twin fails, of 20 | what was wrong |
| --- | --- | --- |
| (the old judge) | 20 | |
| nothing on it passed the lane over | 20 | The twin moved its reservations, and any peer that is reserved late has such a task. |
| that, or it has kept the room that last came free | 9 | The twin still moved them, and backfilled with long tasks. |
| the same, once the twin did neither | 0 | Too kind in two ways, below. |
| as it is now | 0 | |

Writing a scene that had to fail found the first hole. A peer that is refilled by a lane within its own due has passed nobody over, so it drained for ever. Now any long task that started while the wide lane was short counts against the peer.

Planted bugs found the second. On 200 peers a few always look as if they drain, by chance. With no reservations at all, four mixes passed in which a whole-peer lane was 7 to 32% off by the old judge. Asking for real idle room caught none of them. So the judge now looks ahead, and a drain that is later refilled while the lane is as short as before excuses nothing. That caught all four. It also means that a scheduler which moves a reservation pays for it.

## Trickles

The study reckoned that a steady trickle of 200 ms tasks could wait only 10 ms. We first added 100 ms a task to its excuse, and then a scene showed that the old judge already excuses that much. It was taken out again.

What remains is a limit of three times the ideal's wait. But the ideal slows nothing, so a plain trickle waits long there, and our first form let a scheduler with no slowing pass a plain workload. The limit now applies only if earlier tasks excuse a tenth of the wait. Six of 0.6.0's 43 failures now pass, and five of those were a trickle's.

## Half a due

The old judge passed runs in which a backlogged lane got nothing for ten minutes, since each single second had an excuse. With no excuse at all, the twin then failed this rule in 14 of 400 seeds. We read ten of them. Most were real starvation: a task stranded at speed 0, a reservation that trickles kept taking over, or a small lane outbid for ever. Mending the twin left 6.

One allowance had to stay, or the rule would contradict the one on foresight: in 18 of the 20 runs above, the waking lane has under half its due, as tasks from before it woke last up to ten minutes. That time is taken out of its due. Lanes that have work from the start get no such allowance. The tally also counts the runs with no allowance at all.

The rule is sometimes impossible. In seed 60022 a cap allows one task, and a sibling's task holds it for over ten minutes.

## Is it as strict?

Every scene that fails the old rules in `FairnessTest` must fail the mended ones in the same way. We also planted bugs in the twin, on seeds 60001 to 60300.

| planted bug | old judge fails | mended fails | only old | only mended |
| --- | --- | --- | --- | --- |
| none | 23 | 20 | 5 | 2 |
| one team's weight is a fifth too low | 183 | 180 | 5 | 2 |
| no lag | 144 | 143 | 6 | 5 |
| no slowing | 226 | 209 | 18 | 1 |
| no reservations | 25 | 25 | 2 | 2 |
| slowing harms anyone | 22 | 21 | 6 | 5 |
| eviction has no budget | 43 | 44 | 0 | 1 |

With no slowing it is plainly kinder, in 18 seeds. We did not read those, but expect the trickles' limit to be why.

On 25 of the shipped workloads, the mended rules failed none that the old ones passed.

## What was missed

The aim was fewer excuses, and a good scheduler that fails 1% of seeds. Neither was met. Debts and rounding stay, as workloads in `real-pools/` need the first, and draining is a new excuse. The [twin](the-twin.md) fails 6.5% of 1,000 unseen seeds. We traced about 35 of its failures, and nearly all were poor choices of its own or conflicts that only eviction could settle. Bringing that to 1% by excuses would have hidden real starvation, so we stopped.

| seeds 60001 to 60300, old / mended judge | fail | off | off by half | a backlog under half |
| --- | --- | --- | --- | --- |
| 0.6.0 | 43 / 44 | 35 / 29 | 10 / 6 | 20 / 16 |
| 0.6.0, one shard a lane | 26 / 25 | 21 / 17 | 7 / 4 | 14 / 11 |
| the twin | 23 / 20 | 20 / 15 | 4 / 2 | 11 / 7 |
| the twin, all preemptible | 18 / 16 | 14 / 11 | 4 / 2 | 7 / 5 |
