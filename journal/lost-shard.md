# A lane with one shard out of reach

All figures are simulated, on 400 peers.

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

## What stays

A dead worker's deposits from the lost shard are in that shard's log, so an audit shows them back only when it opens: after 150 s in seed 4. No lane lacks allowance meanwhile, since the mint counts only the shards in reach.
