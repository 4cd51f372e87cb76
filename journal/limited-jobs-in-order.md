# A limited job starts in order

People write `--array=1-10%1` to cut a long computation into steps. On real peers the steps ran shuffled, and the job succeeded with a wrong sum (others-4). A job's tasks lie on four shards by their keys, and a shard [reused its permit](job-limits.md) for all its own tasks before another had a turn.

| option | verdict |
| --- | --- |
| Warn, or tell people to set `shards: 1` | No fix. |
| Put the job on one shard | Only reasoned about. A key is checked and looked up only on its own shard. |
| Make each item wait for the one before, as `after_each` does | Only reasoned about. It serves `%1` alone, and a cancelled or refused item breaks the chain. |
| Let the issuer poll all shards before its first permit | Only reasoned about. The poll can overtake a piece of the request that is still on its way, so the order would hold only nearly always. |
| **Shards report their next items, and the issuer merges them** | Built. |

A permit is now for one task, which keeps it through its retries. Three things could still let a later item pass, and each has a story in `ItemOrderStoriesTest`:

- **The request arrives in pieces.** The issuer asks the job's record which items are stored, as the next section tells.
- **Shards hear at different times** that an awaited job has ended, that a hold is lifted, or that a begin time has come. So they also report tasks that are kept back, with a digest of what they wait for. Such a task stops those with the same digest, which are about to be equally free, and no others. Otherwise one item that fits no peer would stop its job for ever.
- **A parked queue reports nothing.** We first planned to let the issuer call such queues back. Two shards would then have parked and loaded the same job in turn without end. So up to 1,000 limited jobs on a shard are not parked.

The issuer stores the reports, so its next owner needs no poll. The price is that a job waits while the shard of its next item is away, and that a permit passes through the issuer between any two tasks. In simulation a round still loses under 25 ms, which is the bound that `JobLimitStoriesTest` sets for permits that are reused. Tasks with no item still reuse them.

## No clock for the rest of a request

At first each shard reported how many of a request's items it had seen, and the issuer waited until the counts added up. A resend is another request, whose counts do not add to the first's, so it gave up after 60 s. A job then passed items that came later, and one whose request was repeated in part started 60 s late.

| option | verdict |
| --- | --- |
| Each item names its predecessor | Only reasoned about. A resend of some items names the wrong ones, and the issuer would have to remember finished items. |
| The job waits while its record has any gap | Only reasoned about. An array that is larger than its lane's `max_waiting` would never start, and so never be stored. |
| The job's control carries the first missing item to the shards | Only reasoned about. Every request would raise the number on which holds and cancels are conditional, and a shard's report can still be late. |
| **The issuer reads the first missing item from the record, and then has the shards report again** | Built, as `StoredItems`. It stores nothing, so a new owner just asks again. |

The new reports are needed, as an item can be stored and not yet reported. Each names the round that it answers, and is sent only after a commit, so an owner that has been replaced cannot answer. It costs three commits for each request, and none for each item.

Two jobs can each fill the shard on which the other lacks an item, which the 60 s used to undo. So a full lane takes the first item that a job lacks, unless that job has tasks on the shard which can still run. A first try asked that none of its tasks wait there, and two of 60 swarm seeds, whose requests overtake each other, then never ended.

The rate of very short tasks has another cause, and is not mended: between two items a permit passes through three commits, where 0.8.0 reused it at once and lost the order.

## What else shards show through

We went through the manual's other orders and counts, with one lane on four shards and 16 slots, in simulation.

| statement | finding |
| --- | --- |
| A higher priority goes first | With tasks of 5 s, no lower one started while 1, 10 or 100 urgent ones waited. With tasks of 100 ms, 6, 11 and 21 did, as shards refill their slots within a budget. The manual now says so, and `LaneOrderStoriesTest` holds it. |
| First come, first served | Only on each shard. Of 400 jobs of one task each, the worst was 90 places from its turn with tasks of 5 s, and 275 with tasks of 100 ms, as a shard keeps the slots that it frees for 2 s. An exact order would need the decider for every start. The manual now says "roughly". |
| `max_running` and caps | They hold for the whole pool, by permits. |
| `max_waiting` | Each shard takes an equal part, so a small limit can refuse a task early. The manual now says so. |
| The place in line in `why` | It is the task's place on its shard, times the number of shards. The manual now calls it an estimate. |
