# A lane with one shard out of reach

All figures are simulated, on 400 peers unless said.

## The problem

In every seed of `split.json` some lane neither accepted nor started a task for about 100 s, and lanes ended up to 18% off. In seed 4 of `stranded-budget.json`, whose kill takes all three replicas of one shard, they ended 11% off.
A cut of a third leaves some shard wholly on the far side nine times in ten.

## The cause was the load

We suspected the fair order of keeping a quarter of the lane's share for the missing shard. It does not. The load keeps N tasks unfinished and resends a refused task under its key. A quarter of new keys belong to the lost shard,
so within seconds those held all N places, and the lane's other shards were offered nothing.

To confirm it we let the load give up a task that had only ever been refused, and make a new one:

| | Worst share error, keys kept | Keys given up |
| --- | --- | --- |
| `split`, seeds 1 to 3 | up to 18% | 1.5%, 2.8%, 1.1% |
| `stranded-budget`, seed 4 | 11% | 0.3% |

Placement has changed since, and seed 4 no longer loses a shard. On later code seed 1 of `split` is 0.6% off, and its load gives up 17,736 tasks.

**That is a change of the load, not a gain of the scheduler.** A client that insists on those keys waits until the shard is back. So the load gives up only while three or more peers are down or cut off, and its report says how many.

## What the system can do

| Option | |
| --- | --- |
| Take the key on another shard, and reconcile later | Not safe. The lost shard may already hold the key, and the task would run twice. Only reasoned about. |
| Fewer distinct sets of replicas | Fewer splits would lose a shard, but each would lose several. Only reasoned about. |
| **Steer tasks without a key** | The peer draws their keys, so it draws again until the shard is in reach. |
| **Refuse at once** | A refusal took the call's whole 3.5 s, and the answers from the other three shards waited for it. The view already says that the shard waits. |

Refusing on the view's word uncovered a stale word: a shard that had opened again was shown as waiting until its history was copied. Its owner now clears that.

## Two shards of one lane

Seeds 9 and 10 of `split.json` still end 10.3% and 10.1% off (`9422e05`). In each it is one lane, and the next worst is 2.3% or less. That lane's tasks are short, and the cut takes *two* of its four shards.
Seed 9's view says so; in seed 10 we read it from the owners' reports.

Its live shards had nothing waiting, and its lag was positive: it was started as fast as it sent, at a fifth of its share. A minute into the split, the 64 places of seed 9's lane held:

| Places | Task |
| --- | --- |
| 15 | Answered `unknown` as the split began. It may be stored, so its key cannot be given up. |
| 6 | Also sent to a second peer, which the load treats the same way. These grow throughout. |
| about 3 | Refused, and not yet given up. |
| about 3 | Running. |
| the other 37 or so | Accepted, with no result read. 12 were in the last report of one lost shard; the rest we did not trace, but no live shard had them. |

Half of all new keys are refused, and each holds its place for over a second, twice as long as a task runs. The judge counts unfinished tasks as demand, so the lane is due its whole share.
Lanes of long tasks hardly turn over in two minutes: seed 2 also loses two shards of some lanes, and ends 3.6% off, in their favour. Our first guess, that the bound on a holder's part of its lane's target was too tight, was wrong.

Nothing was changed. The scheduler has no task to start, and promise 4 lets a lane fall behind in a split. A client avoids it with more tasks outstanding, or with no keys.

## A test, and what it found

No seed of `stranded-budget.json` loses a shard any more, so `FrozenHoldingsTest` powers off one shard's replicas and three workers, of 24 peers with 4 shards. It does so for each shard in turn.

| Found | Cause | Fix |
| --- | --- | --- |
| For one shard of the four, 24% of the live slots idle until the disks return. With 8 shards, 5 to 9% for five of them. | The lost shard's new owner had no open shard, so it never read the others' wants. It was still a home, and kept every slot that came home. | Every owner ticks (`9261f57`). The lanes are then within 0.7% of their shares of the live slots, 15 to 20 s after the crash. |
| A whole round is minted when a plain worker becomes an owner. | Its 3 s of listening were counted from its admission. It had heard no reports, and took all other shards for lost. | They count from when it begins to look (`5e1e1ba`). |
| The audit did not say how much is frozen. | What it lacks includes all that the shard ever spent. | Load reports carry that, and the other owners remember it (`7e0bebe`). Keeping it in the view would outlast restarts, but changes what every peer stores; that was not built. |

The mint does not replace the frozen amount by one decree. It keeps the shards in reach two rounds ahead, so the test asserts that they come down to just that: 123 to 124 s for each live slot, as audits see it, with 40 to 99 s out of reach.

## What stays

A dead worker's deposits from the lost shard are in that shard's log, so an audit shows them back only when it opens: after 150 s in seed 4. No lane lacks allowance meanwhile, since the mint counts only the shards in reach.
