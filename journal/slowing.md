# Slowing a borrower instead of freezing it

Figures are simulated, one run each. `cd244be` is the first working commit. Figures with no commit are from working copies between the commits named.

**Problem.** 0.4.0 took a slot back by freezing its task. Real programs failed: downloads were cut, a frozen lock holder stalled others for 525 s, and `timeout 30` failed 9 of 12 times.
With real memory use the pool was 48% busy, and on scarce peers two teams at 3:1 got 31.6 and 0.4 GPUs. Outside tests showed all this; none of our workloads did.

## The design

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| What does a worker know of a task? | A weight, which is the part of its slots that its lane pays for, and whether it is firm. | Six grades. Each pair needed a rule, and at the bounds of lag the order between lanes was lost. |
| Who sets speeds? | The worker: firm tasks at 1, the rest at one multiple of their weights, above a floor. | The owner. It cannot see the other lanes on a peer. |
| How are slots filled? | Offers, by deadline, as before. | Pushing every task and letting weights sort it out. Tasks cannot move, so some peers would be crowded while others idled. |
| What is a lane due on scarce peers? | Constrained max-min, computed by each owner from gossip. | Feedback alone. It finds the answer only after lag has run to its bound, and a status would show a due that had shrunk. |
| What limits `--no-suspend`? | Permits, in parts of the sure share, so that nothing is minted when a peer joins. | One permit for a slot. Each change of the pool would void them and stop the lane for a second. |

The first run, before any tuning, had `morning` 0.15% off, `gpu-only` at 24.0 and 8.0, `plain-skew` at 48.2 and 48.2, and `no-suspend` at 39.3 for all. What follows is where it was wrong.

## Each change by itself

| Seen | Cause | Change | After |
| --- | --- | --- | --- |
| `wide`: 85.6% busy | A task counted for its whole limit in its first second, so a whole-peer task was refused and had room gathered for it. | 250 ms, and what is gathered counts others by what they hold. | 99.2% |
| That made `heavy-memory` worse, with 180 tasks on 160 slots. A lone lane on real peers ran 14 on 12. | Nothing kept a lane from slowing itself. The longer wait had hidden it. | A newcomer may slow only other lanes of clearly lower weight, or narrower tasks. | The waking lane had 39 slots at first, and then 60; its mean went from 67.7 to 73.6. `steady-trickle`'s worst p99 slowdown fell from 1.42 to 1.02. |
| Two lanes that wake together started 127 tasks on 80 slots. | We had deleted the wait of 10 ms, thinking that slowing made haste harmless. A slowed task cannot move. | It is back. | 96, and 80 once a partition took only its part of the sure share before gossip |
| `big-peers-wait`: the lane under its share got 83% of its due. | A lane with old credit outweighed it. | A lane that gets all it asks for has ten times the highest weight. | 97% |
| The same: the backlogged lane was 7% short. | Plain tasks had landed on the large peers first. | They are borrowers there, at the floor. | 4 to 5% short, and those tasks take ten times as long. The slot-time is only spread out. |
| A task with a whole peer's memory never started beside borrowers that held 1 MB. | Its limit fitted beside nothing. | It needs 15/16 of the peer. We tried 3/4: a task that really used 80% then stood still for 145 s. | 10.8 of 10.8 slots |
| Lanes due 0.02 slots had weights of zero. | Weight was linear in lag, and one report's delay was all of such a lane's scale. | It is an exponential of lag over its bound. | Still 6 to 9% off; see below. |
| Random seeds 7 and 12: a lane got 28 to 58% too little. | Credit under a cap can never be spent, and counted as common lag. A lane with plain work also took scarce peers. | Such credit fades within the cap, and such a lane only borrows scarce peers. | Both pass. |
| Seed 15 idled. | Every partition of a wide lane gathered room, on a new peer each tick. | One peer for each task that the lane is short of. | It passes. |

Real peers found what the simulator's quick disks had hidden.

- **A standing overtook its assignment.** It needs no commit, so it was sent at once, and the worker dropped it. The borrower stayed firm, and a lender waited 5 to 18 s.
- **Headroom crept.** Each review gave every borrower 1/32 more before lenders got their limits, so a growing borrower took it all.
- **A refused task came back to the same peer.** We moved its point on the ring by 1 each tick, but the ring probes 12 neighbouring points, and 11 were the same.
- **A cancel ended as a failure**, once in a hundred, because we compared two clocks to see whether SIGTERM had come in time. The runner now says so.

## Even slowing against oldest first

`48d0ab8` favours a lane's oldest tasks above the floor; `eb85836` slows evenly.

| | Even | Oldest first |
| --- | --- | --- |
| `morning`: error, crediting tasks as they end | 100% | 49% |
| `morning`: p99 slowdown of batch tasks | 3.8 | 7.5 |
| `own-mix`, three seeds: that error | 12.6, 4.1, 3.2% | 11.3, 5.9, 8.1% |
| `jobs`: the first jobs of a, b and c finish after | 465, 347, 333 s | 502, 327, 323 s |
| `jobs`: p99 slowdown of a, b and c | 4.2, 1.8, 1.8 | 4.8, 2.3, 2.6 |
| The waking lanes' slots on `heavy-memory`, `half-memory`, `declared-memory` | 73.3, 99.1, 111.5 | 73.2, 99.1, 111.6 |

We expected oldest first to free memory sooner. It gained nothing, as memory keeps those borrowers at 60% of their speed or more anyway. It wins only where a lane is slowed to a quarter for a whole window, and there the ideal scheduler is far off too.
It doubles the worst slowdown, which is what a lock or a timeout feels, so slowing is even.

## A lane under its share that finds no room

| | `half-memory`: the trickle's median and p99 |
| --- | --- |
| Its want travels by gossip (`cd244be`) | 452, 1,897 ms |
| A peer that refused it sends it the next room (`0e6f575`) | 148, 870 ms |
| **Its owner tells all others at once** (`de8bb22`) | 151, 701 ms |

Tasks end there about ten times a second, so both are near the floor. We kept the second, because in a large pool few peers will have refused the task. That was not measured.

## Short of CPU

Rationing is gone. On `short-of-cpu`, the short lanes' slots:

| | short | brief | Busy |
| --- | --- | --- | --- |
| 0.4.0, with rationing | 41 | 14 | 42% |
| A congested lane never calls (`cd244be`) | 23.0 | 8.7 | 98.3% |
| **It calls while some lane is over its due, with claims up to its target** | 35.5 to 36.3 | 12.9 | 98.9% |
| Borrowers' slots stay on offer, and it never calls (120 s) | 35.8 | 11.9 | 98.0% |
| Both (120 s) | 37.2 | 13.4 | 98.7% |

None reaches 0.4.0's 41. Our guess is that starts now also fall on the owners that are already full, where an idle pool had let them go elsewhere.

## Where the rules conflict

A sure lane is never slowed, a borrower keeps a tenth, and each lane gets its share. On three peers of 4 slots, a lane that is sure of 10 must fill a peer, so one of the three has to give.
Letting the last lender wait costs it up to a whole slot on each peer. Leaving the borrowers at nothing stopped a 400 ms task behind hour-long ones. So we gave them nothing for 30 s, and then 8% of the lenders' slots. [A gap between the lenders' tasks](what-cannot-be-squeezed.md#stranded-tasks) has since replaced that.

## Random workloads

`swarm --shares --seeds 1..1000` at `964da7c` fails 239 seeds. [What came of them](what-cannot-be-squeezed.md) has an entry of its own. The rule above costs 33 of them by itself: the judge counts the 8% that a task with a device gives up as slowing against its wish, and it is right to.

Seed 335 was the worst. A lane had whole-peer tasks and narrow ones, and it gave up the peer that it was gathering whenever a narrow task was at the head of its queue. `c7acc99` keeps gathering while the lane's shapes are mixed.
That seed went from 1.1 to 7.7 of its 24 slots, but failures on seeds 1 to 80 went from 30 to 31. So it mends one way to starve, and not the kind.

We had hoped that this design would be smaller than 0.4.0's. It is not: the scheduler, dispatch and worker grew from 5,026 to 7,425 lines, and from 77 to 99 named numbers.

## What is left

- Lanes due 0.02 slots are 6 to 9% off in `many-light-lanes`. They take up whatever the heavy lane is short of, and its 0.7% is their 6%.
