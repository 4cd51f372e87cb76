# Trying to break job records

A tester, who was a model and had written none of the code, read [the design](../docs/internals/jobs.md) and the code, and then ran real peers under faults. The machine's load was 80 to 180 on 32 cores, so no real time here is a measurement.

## What is promised

1. A job reads as `succeeded`, and a follower starts, only once every declared task has succeeded, in all its siblings.
2. A job that has all its tasks ends. A refused task may come again in any grouping, and a keyless one under any key.
3. A follower is cancelled only if its job will not succeed or has gained a lane. A request that stores nothing changes nothing.
4. A keyed task is stored once, no attempt runs twice, and no id is given twice.
5. `max_running` is never passed.
6. A rerun mends a job only by repeating all that did not succeed, and is safe to repeat.
7. A team reads and changes only its own jobs, and no input quarantines a shard.
8. Jobs of 0.6.0 keep their states and can be finished.

## What broke

Most were found by reading. Each is shown by a story that fails without its mend. They are in `BrokenRequestStoriesTest`, but for the last two.

| Promise | Fault | Mend |
| --- | --- | --- |
| 2 | Keyless tasks that were refused twice were missed twice, so the job never ended. It needs only a full lane and the retry that the manual describes. On real peers 4 of 6 such jobs stayed `incomplete`. | A task that is refused again leaves its earlier gap by content, as it did by key. The same goes for a repeated conflict. |
| 2 | A settlement read only the oldest requests under way, and a resend closed one gap. So a dead peer's keyless requests had to come again in order, and could outlive only one peer. | A settlement reads all earlier requests, and no later one. A resend leaves each of their gaps. |
| 1 | A sibling with no record was taken to have expired, though it may not have been opened yet. A follower then waited for one lane only. | The record notes its new siblings, and a follower is refused until they exist. |
| 3 | A request that stored nothing still gave its job a sibling, which cancelled the job's followers. | The only request that has named a new sibling can withdraw it. |
| 1, 6 | A half-sent rerun that was closed by hand made its job `succeeded`, with tasks never repeated. | A whole rerun with too few tasks mends nothing. |
| 2 | A rerun could wait for the job that it mends, and so for itself. | A mending rerun looks for a cycle. |
| 2 | A removed lane went though it had the record of a job with no task. Nobody could cancel that job, and its followers waited for the next sweep, up to 21 hours away. | The lane stays while it has a record. |
| 7 | A new job could open any number of parts, and a job at the limit refused the request that would close them. | One test for both. |
| 2, 6 | Repeating a rerun with other limits was refused, but left the rerun incomplete for good. `ChainRerunStoriesTest` was failing for it. | A rerun's conflict is a task that has been repeated already. |
| | With slow syncs a shard was closed most of the time. | See below. |

The first two mends have a price. Identical keyless tasks of different requests are now taken for resends in more cases. Nothing can tell them apart, and an open part or a key still does. We chose that over jobs that never end after an ordinary retry.

For the unopened sibling we also considered cancelling the follower once the lane appears, and opening a request's jobs in two rounds. The first cancels what a retry would have served, and the second costs a commit.

## Slow syncs

The story of slow syncs had its limit raised from 4 s to 5.8 s for a job's tasks, as the record costs a commit. The tester first agreed: two calls in a row cannot keep the deadline of one. That guess was wrong, and so were the next two, which blamed the commit window and a lost message.

Printing each request's time showed single requests 1 to 2 s slower than their neighbours. A trace of messages then showed shards answering "not served" most of the time. A replica counted as stalled after 500 ms without progress, and the syncs took up to 900 ms. So a shard opened for about 100 ms after each sync, and a caller that polled every 200 ms could miss many openings in a row. A job's tasks met that twice. Plain tasks met it too, and after an unrelated change of timing 54 of them were answered `unknown`.

A replica is now given twice its recent longest wait, from 0.5 to 2 s. In the simulator, with a job's flood, over six seeds:

| | Slowest answer | Last answer after the flood |
| --- | --- | --- |
| Before | 4.2 to 4.9 s | 2.2 to 4.4 s |
| After | 3.2 to 3.8 s | 2.3 to 3.1 s |

The story has its old limit again, for both kinds of task. The price is that a shard whose replica dies just after a slow sync takes up to 1.5 s longer to start refusing. We did not send tasks before the opening has committed, as one death could then leave half a request that nobody knows of.

## What held

Five peers were killed, paused, split and all restarted, and a lane was spread. Senders used one request, keyless requests, parts, sizes, three lanes, reruns and limits, over HTTP. The command line and Python were killed half way and run again, and an `Executor` mapped a function. Each task logged its own start and end, and every answer was checked against that log.

| Run | Faults | Jobs | Runs of tasks | Followers | Broken promises |
| --- | --- | --- | --- | --- | --- |
| Before the mends, over HTTP only | 8 | 70 | 919 | 68 | 4 keyless jobs never ended |
| After the first six mends | 9 | 126 | 2,198 | 122 | None |
| The same, with a retention of 10 s and fewer kinds of sender | 6 | 32 | 593 | 29 | None |
| After all the mends | 10 | 117 | 2,071 | 113 | None |

A busy pool of 0.6.0 with 21,809 jobs was killed and started on the new code. All three peers, and then one, were killed again as soon as a shard served, while jobs could not yet be read. Failed, waiting and half-sent jobs kept their states and could be finished, as could a rerun under way and a job with a failure on each side of the upgrade. A limit of 3 held throughout. Twenty followers of jobs that had expired under 0.6.0 went on waiting, though the code seems to let such a record go before its follower has asked again.

About 60 calls with another team's token, a read-only token or malformed parts, ids and cursors gave the right answers, but for the limit of parts.

## The replaced tests

The stories of waits, expired names, lost shards, resends and formats were compared line by line, and the other replaced tests only by name. They are as strict, with these exceptions:

- The limit above.
- A follower sent during an outage now needs its records in reach. That is the price of one record, and the manual says so.
- No story shows any longer that a rerun makes an older format's job succeed, or mends failures from both sides of an upgrade. The real upgrade above showed both.
- Four stories of a job or its rerun gaining a lane were dropped, and one of a rerun's follower. One story of gaining a lane remains.

## Still open

These were found by reading, and not tried.

- Two jobs that both have records are extended by one request, and its peer dies between the two openings. A follower sent before the resend then takes the untouched job for done.
- `job close` drops a gap whose tasks may be stored but not yet counted, so a follower can start while they run.
- A keyed task that is in conflict, and whose first request's peer died, stays missing when it comes under another key.
