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

## Both judges' exact rules

These details held when the manual was shortened for 0.9.0.

**Shares.** Every ten minutes of the run is judged, unless it has a split or a gossip lag over 2 s. Each lane must be within 5% of its due.

Crediting tasks as they finish, the same holds for the figures' window if the ideal is within 3%. If the ideal misses 5% on one of ten other draws of the tasks, the limit is twice its worst miss. The figure is reported either way. Two things excuse a shortfall:

- Earlier tasks hold what cannot be squeezed: memory, devices, a cap's permits, or slots that are never slowed.

  A task is not earlier if it started while the lane waited and its own lane was better off, or if it was a loan to a debtor. A lane counts as waiting from 1 s after it sends a task, when every owner has heard of it.

- A peer's own thread was 80% busy, and the lane's tasks are brief. It must then get its part of the starts, within 3%.

A lane may exceed its due by what the lanes that were held up could not have. One that is awake for only a part of the window may be off by as much slot-time as if it were awake throughout.

**The mended judge.** `sim`, `bench` and the tests judge shares as above. `swarm --shares` also gives a second verdict, which differs in five ways:

- Dues are what whole tasks can reach. Tasks of 4 slots under a cap of 7 are due 4, and tasks of 5 and 6 slots that cannot be slowed never share a peer of 8.
- Nobody knows which peer will clear first. So each peer that drains for a wide lane excuses one of its tasks. A peer drains if it keeps the room that last came free, or if nothing that started while the lane was short is in the way. Tasks of up to 10 s may backfill it. If longer ones later refill it while the lane is as short as before, it excuses nothing. Nor does a peer on which a task that is over ten minutes old is in the way.
- A trickle, which is a lane with only `per_s` streams, may wait three times as long as in the ideal's worst ten minutes. The ideal slows nothing, so this holds only if earlier tasks excuse a tenth of that wait, and never for time in which idle slots or slowing could have served it.
- A backlogged lane must get half its due, whatever is excused. If it woke on a full pool, that due leaves out what it could not have while tasks from before its waking still ran. Lanes that the CPU limits are judged by their starts.
- No task may be evicted over ten times. In a run with no faults, an evicted task that waits again counts like a new one.

**Idle slots.** The judge looks at every peer once a second. In each group of peers, at most 1% of the slot-time may idle while work fits it, without one of these reasons:

| reason | what the judge sees |
| --- | --- |
| `hand_over` | A task starts there within 100 ms. |
| `gathering` | A task waits that is too wide for the idle slots, and its lane is not over its due. That task may be a debtor's, but no other reason here may hold it back. |
| `memory_pause` | A growing task is paused on a peer whose tasks' limits exceed its memory. |
| `debtor` | The waiting lane has its own share, and has not repaid a loan that held others up. |
| `no_suspend` | The waiting tasks would exceed their lane's sure share. |
| `full_cpu`, `sick_peer` | The CPU limits the waiting tasks, or a fault has struck the peer. |

These reasons excuse the same slots in a lane's share.

**Capacity.** No peer gives out more slots, devices or memory than it has, and no lane exceeds its cap. A task is never slowed against its wish,

or once its lane has been within its sure share for 10 s. Without a fault, no pause exceeds 60 s.
