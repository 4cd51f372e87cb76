# One decider for each lane

How the scheduler was first built, beside the classic one that it has since [replaced](switching-to-deciders.md). The figures and next steps here are of that time. [Deciders](../docs/internals/deciders.md) describes it as built. This file says why it is so, what was tried, and what is left. Every figure is simulated, from one run for each seed, unless it says otherwise.

## The problem

In the classic scheduler the unit that competes is a lane's part on one shard, while the promise is about the lane. Each part rebuilds its lane from gossip that is up to half a second old. That took five kinds of debt and 118 constants, and a pass of eight more rules moved 67 failures of 500 to 65 ([mixed-shapes.md](mixed-shapes.md)). With one shard for each lane, the same code fails 26 of 300 seeds and not 43. A central model ([the-twin.md](the-twin.md)) fails 23.

So the aim was to get the twin's rules to run with no central node, and with lanes that stay on many shards.

## Decisions

**A decider stores nothing.** The lane's lag is the sum of its balances in its shards' ledgers, plus what it has earned since the last delegation. A new decider reads it from the first reports. So two deciders in a moment of differing views, or none, cost only fairness, and no format changed. The alternative was a row on the lane's first shard, which would tie the role to storage again.

**Permits stay in the shards' ledgers.** An exact count at the decider cannot hold a cap through a split. So the decider only orders the starts, and a granted shard pulls the permits that it lacks from the others, which give all that they do not use. `Limits`, which holds the safety rules, is common to both schedulers. Lanes under one cap share a peer, so nothing is gossiped about caps.

**Bids stay among the owners.** The study had workers choose among gossiped bids. With thousands of workers on a few stable peers that is too much gossip. Here the worker says what it has, and the offer travels: first to the decider of the lane that freed it, which alone knows that the lane has a task less, and then to the earliest bid. It carries the fresh bids of the lanes that it has visited, so no list of refusals is needed.

**A price lists the lanes that would be slowed.** The decider weighs them by gossip. The alternative was to keep each running task's worker told of its lane's surplus, which is a message for each run at each change.

**Prices bind nobody.** A worker holds no room between its answer and the claim. A race costs one refused claim. Booking would need a timeout and a release for seven of every eight answers.

**Budgets cover less than was planned.** A lane within its share, and one that starts over 20 tasks a second, have budgets for their dues. Any other backlogged lane has one only up to its due less twice the square root of that, and the rest goes through the decider. A level budget that is split over four shards is off by a task or two, which is nothing to a busy lane and much to one that is due three long tasks. I reasoned this, and did not measure the alternative.

**Reports to a decider are not delayed by `gossip_lag`.** They are direct messages, as the classic scheduler's asks for offers are. What deciders tell each other is gossip, and is delayed. A comparison under stale demand should bear that in mind.

## What was tried, in order

Failures among the tuning seeds 61001 to 61100, by the old judge and, once it existed, the mended one. The classic scheduler fails 12 of them by the old judge, and the twin 6 and 5. A difference under about four may be chance.

| Step | Old | Mended | What the traces showed |
| --- | --- | --- | --- |
| The twin's five rules, as first written | 10 of the first 36 | | |
| A debt; only borrowers' memory is lent; a pinned backlog is not modest | 25 | | Lanes piled ten tasks on a peer of four. |
| Common lag is taken out; tiny lanes' lag counts for less; a rigid task takes only what others have beyond their dues | 28 | | The last was a wrong guess: a wide rigid lane never started. |
| The same, without the low weight for tasks on peers that are due to others | 29 | | No gain from that classic rule, so it went. |
| That limit only where it would leave a lane nothing; gossip tells what a lane is given, not what it holds | 22 | | A slowed lane had looked well off, and was slowed again. |
| ... with no patience | 17 | | A lane far ahead stayed so, since the others were each short by under a tenth. |
| ... and counting only what is given, as the twin does | 20 | | No gain, so slowed tasks still count whole unless the lane is behind. |
| ... and the twin's steeper weights | 22 | | No gain. |
| Patience unless a lane is far ahead; no start where the lane's own tasks are slowed; reservations stay; long lag for a lane that runs nothing | 14 | 7 | These came from the twin's traces, and were added together. |
| A crowded peer's room goes to blocked lanes; a refused call hides no peer from the decider | 11 | 8 | |
| Fixes for the classic scheduler's stories | 11 | 8 | |
| Common lag only as far as slots idle; a scarce peer is kept from others while its tasks wait | 10 | 8 | |

Other mistakes that are worth knowing:

- **Taking out common lag hid real shortfalls, twice.** When one lane sits at its bound ahead, or when the others are rigid, the mean lag of the rest is a true claim. `grabber` was 11% over for that. Drift is now at most the part of the dues that nobody is given.
- **A shard's refused calls blinded its decider.** Each refusal told it to avoid that worker, and a lane that was blocked by memory soon avoided them all. In `declared-memory` one of two equal lanes held 16 slots and the other 96.
- **A guess that any task has a second left let brief tasks backfill for ever.**
- **Only borrowers' memory was too little to lend.** A wide task then had to drain a peer whose tasks held nearly none. The memory of a task that has stopped growing is lent too.
- **Rigid lanes' long lag took over wide lanes' reservations.** A lane that rounds its due can be 300 s behind, and one that is short by ten machines only 8 s. In `whole-machine-wait` the p99 was 660 s.

## Against the targets

**It has not won, so it is not the default.** On unseen seeds it fails about as often as the classic scheduler by the old judge, and somewhat less by the mended one. It starves half as many backlogs. It is well short of the yardstick and of the twin. The gain on the tuning seeds did not carry over, so much of it was fitted to them.

Seeds 60001 to 60300, by the old and the mended judge:

| | Fail | Off | Off by half | A backlog under half its due | Busy |
| --- | --- | --- | --- | --- | --- |
| Classic | 43; 44 | 35; 29 | 10; 6 | 20; 16 | 94.5% |
| Classic, one shard for each lane | 26; 25 | 21; 17 | 7; 4 | 14; 11 | 94.5% |
| Twin | 23; 20 | 20; 15 | 4; 2 | 11; 7 | 94.7% |
| Deciders | 41; 34 | 34; 26 | 8; 6 | 9; 10 | 94.6% |

Only 18 of the 41 also fail under the classic scheduler. I have now read the summary lines of these seeds, and traced none.

| On the first 100 of them | Fail |
| --- | --- |
| Classic | 13, by the old judge |
| Classic, one shard for each lane | 7, by the old judge |
| Deciders | 16; 11 |
| Deciders, one shard for each lane | 17; 11 |
| Deciders, without the debt | 15; 12 |

One shard for each lane gains the deciders nothing, so the split over shards is no longer the limit. What is left lies in the rules, or in late news. The debt gains nothing on these seeds either. It stays for now because the manual promises it, and `game-memory` and its like need a run without it.

The other rules have not been taken out one at a time. [The twin](the-twin.md) gives that for its own.

| Target | Classic | Deciders |
| --- | --- | --- |
| Half as many unseen seeds fail | 14% | 14%. Missed. |
| 1% by the mended judge | 15% of 300 | 11% of 300. Missed; the twin fails 6.5%. |
| 7 of 20 mixes on 200 peers have a lane off | 12; 8 of 20 | 6; 2 of 8, on `large-pool` seeds 5 to 12. Seeds 1 to 4 were for tuning. |
| Whole-machine tasks wait 3 times the ideal's 23 s at p99 | 577 s | 417 s, and three lanes are off. The twin takes 222 s. A trace of the first 300 s showed the reserved peers draining as they should. |
| Stale demand on 400 peers | | Not measured: I stopped the run after nine minutes of CPU. |
| Preemptible lanes | | Not built. |
| Taking back 27,600 slots; CPU with 1,000 lanes | | Not measured. |
| `main-job` does not get worse | | Start wait 1.35 ms at the median and 1.66 ms at p99. 37% of tasks are slowed at some time. I did not run the classic one beside it. |

It is not yet smaller either. What only it needs is 4,400 lines with 60 constants, and what only the classic one needs is 4,400 with 52. The rules are in fewer places: `FairOrder`, `LaneAccount`, `Prices` and `PeerRoom`. Much of the rest is reports and orders.

**Safety.** Fault seeds 1 to 700 passed a few changes before the last. On the last, one of seeds 1001 to 1500 failed. In seed 1389 the whole pool is stopped in order, two disks are wiped, and it does not come back. That looks like a matter of membership, but I have not shown it, and the seed passes under the classic scheduler, whose run differs. The swarm once caught an exception for a wide shape that did not fit a peer, in 41 of 500 seeds. On five real peers, `smoke` ran through a crash with no violation. Its shares were 12% off in that window of 35 s, on crowded cores.

**The files in `workloads/`** ran once, early on, and 44 of them to their ends. Eleven had a violation. Of those, `game-growth`, `declared-memory`, `heavy-memory` and `heavy-memory-later` passed after the fixes above. `game-short`, `tiny-lanes` and `many-light-lanes` still failed when last run, and the last of those fails under the classic scheduler too. `grabber`, `grabber-memory`, `game-memory-long` and `wide` have not been run in full again. None of the files with 400 peers or more has been run.

### The 34 unseen seeds that fail by the mended judge

They are sorted by the worst lane's kind, which is only a hint of the cause.

| Worst lane | Seeds, less 60000 |
| --- | --- |
| Wide, by slots or by memory | 53, 55, 103, 112, 127, 169, 196, 203, 217, 242, 266 |
| Needs a label or a GPU | 118, 142, 165, 166, 197, 245, 256 |
| Plain and small, mostly over its due | 8, 10, 52, 64, 104 |
| Under a cap, and none of those | 105, 115, 137 |
| Off only when tasks are credited as they finish | 27, 87, 88, 187 |
| Slowed within its sure share | 67, 101 |
| Idle slots; a backlog that got nothing | 81; 225 |

Nine more fail only by the old judge, seven of them for trickles: 23, 42, 49, 61, 77, 111, 159, 240 and 263.

## Next steps

1. **Trace the failing seeds beside the twin,** the wide lanes first, as the twin passes most of them with the same rules. Printing each lane's due, service and lag, and each peer's tasks and speeds, every 10 s found nearly every cause above. Tune on several hundred seeds, as a hundred misled. Slowing within the sure share also shows in three of the eight large mixes.
2. **Make the classic scheduler's stories pass.** Run them with `-Dallot.scheduler=decider`. Of the 175 that concern shares, 17 failed at the last full run, and one of those has since been mended. The causes:
   - The slots that a width leaves over are not used. Tasks of 5 slots fill 15 of 24, where the classic scheduler slows more of them into the rest. No lane is owed those slots, and a borrower takes only free ones.
   - Commands that sleep gain more than they are given. The classic scheduler shares that gain out as due, and makes a wide one repay beyond the bound. Here it is only charged.
   - A lane that is due 0.1 slots of 360 gets 0.27. I did not find why.
   - A task that GPU tasks have stranded gets no slot back when its lane returns within its sure share, and lenders may take a lone borrower's floor while other peers have room.
   - Small misses: two lanes are each said to be slowed for the other; lanes that wake together start 82 tasks on 80 slots; a trickle's reported due is 5% high; a sibling under a full cap gets 6.95 slots of a due of 6; a lane's plain trickle puts it 15% over beside its own scarce backlog.
3. **Limits by CPU.** Nothing here shares starts by weight when the peers' CPU is the limit, as `StartPace` does. `short-tasks`, `short-of-cpu` and `one-lane` have not been run to their ends. `game-short` is 7% short, probably because a shard's count of what its 10 ms tasks are given is sampled just after grants, and so is too high.
4. **Cost.** Each change in a family of lanes under one cap makes every one of them decide again, and each decision sums over the family. That is fine for ten lanes and not for hundreds. Capped and GPU tasks have no budgets, so their rate is that of one peer.
5. **A decider that moves** drops out of gossip for about half a second, in which other lanes' dues rise. Its debt starts again at nothing.
6. **`why` under a debt** does not say so, as `LaneReadings.barred` is always false here.
7. **Eviction is not built.** It fits as a fourth kind of price: the worker lists the preemptible tasks that it would have to end, with their lanes and work done, and the decider checks the victims' budgets, which their deciders would gossip. The worker then ends them under a reservation, and reports `EVICTED`, which is already a free attempt. The twin's `TwinEvictions` has the rules.
8. **For worker-only peers**, deciders are already chosen among shard owners alone, and workers hear no bids. A price takes two hops each way where a worker has no link to the decider.
9. When it has won: delete `scheduler.classic`, `RunQueue`, `Gathering`, `ClassicScheduling`, `ClassicShard`, `Permits` and `OfferMail`, and replace `docs/scheduling.md` with `docs/internals/deciders.md`.

## Amounts of allowance and permits

These details held when the manual was shortened for 0.9.0.

| Movement | When | Written by |
| --- | --- | --- |
| Mint | A round of 60 s for every slot (of at least 256), whenever less than two rounds are left in the shards that can be reached. So only spending brings a new round, and demand cannot. A new pool starts with three. | An agreed view |
| Transfer | A shard's root would last under 20 s, and another's over 30 s. It counts its running tasks, its waiting ones and the sure shares of its idle lanes. All shards together keep at most a round and a half in this way, for running tasks first, so some shard can always give unless a round is due. | The giving shard |
| Deposit | A task is claimed: 10 s for each of its slots, or as much of that as the shard has, which its worker may spend. A task that runs at most once gets this only when its worker has a slot for it. | The shard, in the claim's record |
| Top-up | A run has under 6.5 s left. It then gets as much as it has used, from 10 to 30 s, as far as the shard can pay. | The shard, before the worker is told |

If a charge is more than the shard can raise, its result waits, and the shard starts nothing until it is paid.

A cancelled task is charged what its worker metered, which is nothing if it had not started. If the worker does not answer within 2 s, the attempt is free, as one on a crashed peer is.

If a whole shard is out of reach, its holdings stay where they are. The mint counts only shards in reach, and waits up to 30 s for the report of one that the view shows in reach. So the next round comes that much sooner, and once the shard is back, that much later.

A cap is a second currency. A fixed number of permits is minted at one of the lane's shards when the lane first gets a cap, and the same transfers move them. Under a cap of N, a slot costs an Nth of them. A cap above 27,000 may be rounded down slightly.

A shard claims no more slots under the capped lane than it has permits for, so the cap holds through restarts and splits. Tasks with `--no-suspend` are held to their lane's sure share by permits in the same way. A shard that is granted a start and lacks permits asks the others, which give all that they do not use.

Changing a cap changes only the price. Running tasks are not killed. Nothing starts under the lane until every shard in reach has permits for all that it runs, which takes up to a second, or until enough tasks have ended.

A shard that is out of reach keeps its permits and the old price, so no more runs than the higher of the two caps. The permits stay with the lane if it gets children or gives them up. If that shard holds them all, the lane waits for it, and `allot why` names it. Tasks with `--no-suspend` can wait for it in the same way. To go on under a cap regardless, remove the cap and then set it again. That shard's tasks then come on top of the cap until it is back.

## How deciders keep their work small

These details held when the manual was shortened for 0.9.0.

**Within a budget.** A one-slot task that can be slowed and has no cap needs no word from the decider. A lane within its share has budgets for all of it, so its shard sends the task to the first peer along the ring that has room. Each shard has its own of the places on a peer, so they do not collide. A lane that starts more than 20 tasks a second has budgets for its due, and its shards refill the slots that they free. A shard that has not heard from a decider for 2.5 s takes an equal part of the lane's share as its budget.

**By asking prices.** A decider whose lane is owed a start asks eight peers along the ring. Each says whether the task fits, which lanes it would slow, or when the room should be clear. The decider grants the best place to the shard whose task has the highest priority, or else to the one that has waited longest. For wide tasks, that wait counts once for each of up to eight that the shard has, so a short backlog starts roughly by age.

A decider stores nothing. The shards report to a new one as soon as they see the view, and it reads the lane's lag from their ledgers and its debt from gossip. Nobody delegated while the old decider was silent, so a backlog's lag is corrected towards the last gossip, by up to 5 s of its service. Lag is carried over a change of a shard's owner in the same way. Until it has heard all the shards of a backlog, for 2 s at most, it claims only their part of the sure share. Other owners go by the old decider's last word for up to 3 s. An owner that has listened for less than that may not know every busy lane, so its lanes slow others only up to their sure shares.

A shard whose owner has changed, or that is 250 ms late in answering a grant, gets no more grants until it reports. One that cannot carry out a grant declines the offer, so that the worker need not wait for it to lapse.
