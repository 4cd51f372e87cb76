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

## Edge cases of reruns

These details held when the manual was shortened for 0.9.0.

`allot job rerun JOB` has the pool repeat the job's failed tasks, as the job `JOB.rerun-1`. `--state failed,cancelled,lost` takes all that did not succeed. The job must have ended and be whole, and those tasks must not have expired. The command is safe to repeat.

`--memory`, `--slots` and `--time-limit` give the tasks new limits. A rerun that has been sent cannot change them, so to raise them again, rerun `JOB.rerun-1`.

`--after` replaces the jobs in a task's own `--after`, and leaves its other waits. If the task had no `--after`, or was cancelled for its item, it replaces them all. If it names only reruns of the task's jobs, the waits stay as they were.

A rerun **mends** the job if it repeats every task that did not succeed, in one step or several, and has its default name. The job then succeeds when the rerun does. Such a rerun takes no other task.

A task runs again under the account that it had, so another account's token is refused. The admin's rerun counts as the first submitter's.

`POST /v1/jobs/rerun` takes `lane` and `job`, and makes the job `NAME.rerun-1` of the failed tasks. `states`, `as` and `after` choose other tasks, another name and other jobs to wait for. The job must be whole and have no unfinished task, and the tasks must not have expired; otherwise the answer is 409. Each task runs under the account that it had, with the key `NAME.rerun-1:ID`.

`memory_mb`, `slots` and `time_limit_ms` replace those of the tasks. `"followers": true` also reruns what was cancelled behind the job, and the last answer lists those reruns. Its `left_out` names the followers that could not be rerun. The rerun must then mend the job, and at most 10,000 jobs may follow it.

A call works for about 5 s. Repeat it with `next` as `cursor` until `next` is missing. Any call is safe to repeat, even from the start.

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

A job has one record, on its **home**: the shard that its name hashes to, among those that its lane first had. A job and its reruns share a home. The job's tasks lie on any of the lane's shards, by their keys, and each queue bears the job's id. An id is a count times the number of shards, plus the home. A job with spare ids takes the counts just below its own, so a forward scan from one of them finds it. The count jumps at random when a shard may have been restored.

So a job is not whole from before the first task is stored until the home has counted the last. If the peer dies in between, `GapChecks` asks the shards for the keys after 5 s, and then ever more rarely. It looks for those of a settled gap too, four times in seven minutes, as a try that got no answer may have stored them. Opening takes a commit of its own, unless the request is a new job's only task and lies on the home. A keyless task with `job_size: 1` always does. Settling takes one only if something was refused or resent.

A request's openings are not one step, so a record also notes which of its siblings are new. If such a sibling has no record, it is yet to be opened, and a follower is refused until then. Any other sibling with no record has expired.

A lane that has ended may be extended while a follower waits for its sibling. So a queue asks all the lanes of a job again, in **rounds**, until two rounds agree on how often each has ended. There was then a moment at which all had ended. A job in one lane is asked once. A lane that has expired is asked too, as it may come back.

A request that never settled may have stored tasks that no tally shows. If they leave its gap unfound, because the job is closed by hand or they come again under other keys, the home **recounts**: the job is not whole until every shard has answered a `Census`. It does the same if a shard gave a request no answer.

A task whose worker is silent is cancelled without its word. Its shard's tally is then marked as **stopping** until that worker answers or is removed, and those who wait for the job's end wait for that too.

| Letter | From, to | When |
| --- | --- | --- |
| `Notify` | Home, itself | It goes through a job's followers a page at a time. |
| `MayExpire`, `SiblingExpired` | Home, home | A job that has not succeeded stays until its siblings have expired too. |
| `Census`, `CensusReturn` | Home, shard and back | A job has ended with an unsettled gap or with damage, so its tallies cannot show that no task is left. Those who wait for its end hear only after this. |
| `MayDrop`, `Drop` | Shard, home and back | The job has outlasted some of its results, whose files may go if nothing follows it. |
| `News` | Shard, home | A job that asks for notices has had a task granted, or one has failed. |
| `Forget` | Home, shard | The record has expired, so the counts may go. |
| `FindTasks` | Home, shard | A gap was never settled, or a recovery was forced. |

A record links to its own rerun from that rerun's first request on, and counts the tasks that it repeats, by how they had ended. Only the job's success asks whether those cover its failures. A rerun's record stays as long as its origin's.

A task is stored with the ids that its names of jobs meant, and its rerun goes by those. A queue whose tasks take a job's files follows that job until it is empty, which keeps the record.

A home keeps a row for each job that has waited for its job's success. `ChainRerunner` reads that graph, and reruns the jobs that were cancelled behind a job which is now mended, the earliest first. It puts off a follower whose tasks name another that is yet to be rerun. It keeps nothing between calls but its place in the present rerun.
