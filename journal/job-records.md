# A job is a record

**The problem.** In 0.6.0 a job was a name on tasks, and every reader inferred the rest from notes, digests, sums of hashes and dates. Each mend added a guess. The README listed five wrong answers about jobs, and testers, who were models, found four more: another lane filled in for a refused one, refusals were stored and reread without bound, a cancel printed `succeeded`, and a job that lost a failed task in a forced recovery succeeded. A lane also refused its 3,998th waiting job. [Jobs](../docs/internals/jobs.md) describes what was built. [Knowing which tasks a job lacks](missing-tasks.md) describes what it replaces.

## What a part is

The plan was that a submission registers a part with a count, and each task stores its part and index. We reasoned this through and did not build it.

| Option, only reasoned about | Why not |
| --- | --- |
| Parts with an index on each task | A plain POST that resends only its refused tasks has no part, so its job would never end. The manual tells programs to do just that. And a resumed array's duplicates count in the old part, so the new one never fills unless keys remember every part. |
| A count of what is lacking | Any task fills it, which is the bug. |
| The home keeps every key of the job | It is exact with no second step, but every refusal leaves a row, and withdrawing one races with another peer's try at the same key. |
| The sender closes a part once it has heard that all is stored | It is exact and needs no keys. But a resend in another grouping cannot close it, and a peer that dies after storing leaves the job open for good. |
| **Built:** the last, and the home keeps a request's keys only until they are stored | |

So there are two kinds of part. A sender's named part holds no keys, and only its sender closes it. Each request is also a gap of keys, which closes by itself. Tasks store only the job's id.

This departs from "refusals need no rows". A partly refused request leaves one packed row, and a job lists at most 50,000 tasks. Beyond that it only counts them, and waits for their part to be closed, or else must be closed by hand. A request that stores nothing leaves nothing, and nothing rereads a row after seven minutes.

One guess remains. A task with no key, or a made-up one, has no identity but its content, so a later identical task counts as its resend. An earlier one no longer does.

`job_size` stays a count of all tasks. We considered raising the size when other tasks join, but a resend need not repeat the size, and the manual already says that a size cannot tell tasks apart.

## Push, and not poll

In 0.6.0 each follower's shard polled every shard of the awaited job, twice. That cannot serve 100,000 followers. Shards now send letters from an outbox that is written in the same batch as their cause. We first planned subscriptions in memory with a sweep to renew them, but then every takeover would walk all waiting queues.

A story with 300 lists of 30 awaited jobs allowed 0.6.0 to ask about 40,000 jobs a minute. It now requires no call at all.

## 100,000 jobs

Raising the limit would have put 25,000 queues in each snapshot, and in each report of permits. So queues beyond 1 MiB are parked in rows. The price is that only about the first 1,000 jobs on a shard alternate, and the rest wait by priority and age.

With the room in memory cut to 2,500 bytes a lane, so that nearly every queue was parked, 1,000 swarm seeds broke no promise.

One run on three real peers with 1 GiB heaps, which shared four cores of a machine at a load of about 100. There were 50,000 jobs of one empty task, and 50,000 that each waited for one of them and had a limit.

| Step | Took |
| --- | --- |
| Sending the first 50,000, and the followers | 10.2 s, 9.3 s |
| Listing all, and reading one | 2.4 s, 0.02 s |
| At rest | 0.08 cores for the three; 375 to 582 MB resident |
| From killing all three until they were ready | 6.3 s |
| Running all | 28.5 s |

## What a record costs

Mean simulated time until one task is accepted, over 100 tasks on three peers:

| Task | Time |
| --- | --- |
| Of no job | 1.42 ms |
| A job of its own, stored on its home | 2.05 ms |
| Joining a job | 3.06 ms |

At first both opening and settling waited for a commit. Settling now waits only if something was refused or resent, as the home's own check would come to the same. A new job's only task shares the opening's commit. If that opening is lost, the shard refuses the task.

With syncs of 900 ms, opening took 0.8 to 1.9 s, and a flood of one job missed a story's limit of 4 s for its last answer. A longer timeout did not help. Sending the tasks before the opening commits would, but if the home and the peer then die, half a request is stored and nobody knows. We kept the commit. We first gave a job's flood 5.8 s. [A second reader](trying-job-records.md#slow-syncs) found the real cause, and the limit is 4 s again.

A job's tasks are refused while its home is out of reach, even if their own shards are not. That is new, and it is the price of one record.

## Wrong guesses

- **That siblings could expire alone.** A failed lane's job then went while the other lane still ran, and a late follower started. Two older stories showed it. Now it stays until its siblings have expired.
- **That a follower could ignore a lane which its job gains.** It would start early, so it is cancelled, as in 0.6.0.
- **That the home could judge doubt from its own tallies.** A key that expired on a former shard of a spread lane was counted twice. The search for keys now brings back how many may have expired.
- **That a half-sent job whose tasks had all expired could read as unknown.** An older script showed that 0.6.0 let it be sent again. Those tasks now stop counting toward its size.
- **That a settlement could read every gap.** A flood has hundreds under way. It now reads the settled and overdue ones, and only the oldest of the others.
- **That a settled gap needed no second look.** About one swarm seed in 500 left a job incomplete with all its tasks stored, as a resend had got no answer from their shard. A look that was kept only in memory was lost with its owner. Settled gaps are now looked at four times.
- **That a rerun's conflict could be left to the shards.** A hand-made job of that name had the same keys, so all were duplicates and the call seemed to succeed.
- **That the swarm could still find a task on a disk by its key.** The record holds keys too, which would have counted as copies. Tasks are now marked in a variable.

We also rejected marking every job as unknown after a forced recovery of its shards. Such a recovery often loses nothing, and all their followers would be cancelled. Counts are compared instead. What both the home and the tasks' shards have forgotten cannot be found.

## Limited jobs

Tasks that no peer could take held their job's permits for 10 s at a time. A shard now asks for none for a shape that no peer fits. Forty tasks of 0.5 s, four at a time beside forty blocked ones, took 6 s. We did not shorten the lease of an unused permit, as a wide task needs its permit while it gathers room. So tasks that wait for busy GPUs still hold places for up to 10 s.
