# Pipelines

## The problem

A job could wait only for another's success. Trying real work on 0.6.0 showed what that lacks: clean-up, notifications, arrays that follow each other item by item, holding a job, and rerunning a chain with more memory. A Slurm front end needs the same things. All of it is built on the job records. Only one design of each part was built. The others below were rejected by reasoning, and have no numbers.

## Waiting for an end

The first guess was that `state().ended()` would do. It does not, in two cases:

- A job that is cancelled or abandoned while a request is unsettled reads as `failed`, though that request may have stored tasks that run and that no tally counts.
- A damaged job reads as `unknown` at once, while its other shards go on.

Waiting until no gap is unsettled fails too, as a gap whose tasks were never stored stays for good, and clean-up must survive a cancel. So in those two cases the home takes a census: it asks every shard of the lane, and the job is *over* when each has said that it has nothing unfinished. An ordinary report does not count as an answer, as it may be older than the question. A job with no record at all cancels its followers, because nothing can then say that its tasks have stopped.

**A handler that is not needed.** A new task state, `skipped`, would be the plainest, but programs written for 0.6.0 switch on six states. Calling the task `succeeded` would claim that it ran. So it is `cancelled`, with a reason that starts with `skipped: `, and tallies count it with the successes.

Its followers had three choices. Running `--after handler` would page someone when nothing failed. Cancelling it would fail a healthy pipeline. So it is skipped in turn. A queue is skipped only after its last verdict, so that a failure of another job always wins and the outcome does not depend on the order of letters.

Several conditions must all hold, as in Slurm's `afternotok:a:b`. The lanes of one name are the exception: the job has failed if it has in any of them.

**Ids.** `123` means an id only if no job has that name, so 0.6.0's names keep their meaning. `id:123` is for programs whose jobs may have numbers as names.

## Holds

Letters alone would bring a hold to the shards, but the command could not know when. So the peer that takes the call also sends the control to each shard, and answers after their commits. That commit fences earlier owners, so no lease is needed. Four races were found by reading, before any test:

| Race | Answer |
| --- | --- |
| A request opens before the hold, and reaches a shard that had no task of the job after it. | Every shard of the lane keeps the control in a row. |
| The same, and the lane spreads in between. | Moved tasks read the record again, and carry the control. |
| A late copy of a release arrives after the next hold. | The home compares and sets by version. |
| A restored home counts versions again from an old number. | Shards answer with theirs, and the call is repeated above it. |

`--hold` could have set the record's flag. Then either a resend after the release would hold the job again, or `--hold` on a name that was used before would be ignored. So a queue that is sent held bears the control's version, and any later release lifts it. For the same reason neither `hold` nor the begin time is in a task's digest: `--begin now+1h` differs each time that a command is resumed.

A parked queue takes the control as it is loaded, so the promise does not wait for the sweep that loads them all.

## Rerunning followers

The order matters. If the bottom of a diamond is rerun while one of its sides still reads as failed, it is cancelled again at once. Keeping a stack in the cursor was rejected, as the graph changes meanwhile: a large follower may still be being cancelled. So each call reads the graph again, and reruns those that were cancelled behind a job which no longer fails and that have no such job above them. That rule also ends the loop when a rerun fails at once. It costs a reading of the graph for each level, so a chain of n jobs takes about n² / 2 calls.

## Item by item

| Design | Why, or why not |
| --- | --- |
| A queue for each item | Each pays for a queue's row, a follower's row and three letters. |
| Each following shard reads the other job's results with a cursor | Every shard decodes every result, and needs an index from item to task. Tasks that arrive late need the cursor to start again. |
| A log of finished items on every shard | Plain arrays would pay for it. |
| **Ask the shard of the item's key, and leave a watcher there** | Built. Each item goes to one shard, and only watched queues pay. |

Queues hand out tasks in order, and items finish in any. Limiting such a queue to 1,024 tasks lets two bit sets in its row say which wait and which are ready, with no further rows. Asking only once the other job is whole makes "does not exist" a plain look-up. The price is that a job which is still being sent holds all its followers' items back, and that items must have the keys `JOB:NUMBER`.

### What it costs

Two arrays of 100,000 sleeps of no length, sent by `allot submit` to three real peers of 256 slots. Peers and client shared three cores of a machine that was overloaded by other work, so wall times are loose. Each run is from the first submission to the end of both jobs, after two runs to warm up, with the three kinds in turn.

| Second array | Wall time, s | CPU time of the peers, s |
| --- | --- | --- |
| Plain | 17.8, 16.6, 19.1 | 22.3, 20.5, 17.4 |
| `--after-each`, sent while the first runs | 21.4, 18.5, 20.8 | 29.4, 26.1, 25.0 |
| `--after-each`, with the first held until both are sent, so that every item has a watcher | 24.8, 25.6, 23.0 | 38.3, 35.9, 28.6 |

So the aim, the cost of plain tasks, is missed by a factor of 1.3 in CPU time, or 1.75 at worst, by the medians. That is 30 to 80 µs for each item. The last row has no plain twin that was held, so some of its cost may be that of reading tasks back from the disk.

The guess was that `LaneQueues.served` would be the cost, as it visits every queue of a key at each grant and such a job has about a hundred on a shard. A flight recording of the last kind says otherwise. Of 1,207 Java samples, at most 24 were there, 45 in receiving letters, 34 in taking tasks by point reads, and 32 in resolving each task's waits. None of these was changed. The rest is probably the extra commits, as each batch of results now causes a delivery and a deletion. Holding `ItemsEnded` back for a few milliseconds is the next thing to try.

## A rerun that spoiled the one before

New limits make it natural to give `job rerun` twice, the second time with more memory. The second call has the same keys and other digests. Its conflicts counted as missing tasks, so the first rerun was no longer whole and could never end. A story found that when it went on after checking the error's wording. A rerun whose job exists now compares its keys before it sends anything.

## On real peers

Five peers ran an array of 3,000, a follower of 3,005 items, and three handlers. The array was held, one peer was killed and another was stopped for 8 s. The 611 held tasks stayed so. After the release a third peer was stopped for 6 s, and every job ended as it should. No network split was tried on real peers.

## What the swarm found

The swarm now ends half of its chains with one of the three new waits, and holds, reorders and releases jobs. `HoldCheck` judges every committed grant.

| Sweep | Failed | Cause |
| --- | --- | --- |
| 150 seeds | 4 | The new client was wrong. It released a held job only once all of it was stored, and the held tasks had filled the lane. |
| 400 seeds | 2 | A lane that was full of handlers refused the rest of the job that they waited for, because those tasks had a wait of their own, on a job that had failed. With only `--after`, that failure had emptied the lane. A full lane now takes a task whose waits are all over. |
| 600 seeds | 3 | Two were the same deadlock, through tasks that waited for items and were not counted as waiting for a job. In the third, a question that came twice in one batch cancelled a task twice, which stopped the shard. |
| 500 seeds | 0 | |

The stories had passed before each of these.
