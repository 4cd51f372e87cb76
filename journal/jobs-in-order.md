# Starting one job after another

Compile-then-link needed a client that stayed alive between the two. The pool should keep the order itself. The hard part is that a job is only a
name on some tasks, which reach several shards in any order, so "all its tasks have succeeded" is also true of a job of which a tenth has arrived.

## When a job is complete

| option | verdict |
| --- | --- |
| Nothing of it is unfinished | Planted as a mistake, and the swarm catches it: a link starts between two pieces of its compile job. |
| The sender closes the job with a last call | Only reasoned about. A program that just posts tasks and then `after` would wait for ever. |
| Each sending has an id and a count | Only reasoned about. A resend's duplicates would have to be written again under the new id. |
| **Each task may say how large its job is, and the largest word counts** | Built. A resend changes nothing, and a file that grew raises the size. |

The command line and the clients state the size, and a peer raises it to the number of the job's tasks in the request. The size says nothing about
tasks that are added to a job which was whole already. So a request that holds both compiles and their link is stored in stages, compiles first.

## Who watches

The shard that holds the waiting tasks asks the job's shards, which hold the question until their part has ended. Only the verdict is stored.
Subscriptions that the job's shards store and push to would save the questions, but need their own cleaning up, and must follow a lane that spreads.

The shards answer at different moments, and a job's last task may send another to a shard that has answered. So a second pass must find the same
counts. A queue whose wait is decided takes no more tasks. To keep late tasks from making a queue each, the peer that takes them drops a wait for a
job that is complete already.

## What went wrong

- **A full lane.** The first swarm failed on 10 of 400 seeds: links had filled a lane's `max_waiting`, and the rest of their compile job was refused
  for good. A shard on which a lane has only such tasks now takes one more that waits for nothing.
- **Retention.** A long job's first results expire before its last, and their counts with them, which would hide a failure. A question now keeps the
  counts. It first stored a deadline, which outlived a shortened retention by ten days; it now stores when the job was last asked about. If the counts
  are fewer than when the task was sent, the task is cancelled and not started.
- **Finding cycles while waiting** would have each job of a chain walk the whole chain. Nothing can wait for a job that does not exist, so only a new
  wait of an existing job can close a cycle, and only that is followed, when it is sent. Two such requests at the same moment can still both pass.

## Streams of unknown length

A Python generator stated no size, so a link could start between two of its requests. The Java client takes only lists, and the command line counts
its input first. Reading the whole generator first would start nothing until it ends. A size of one more than was sent can never be taken back, as the
largest word counts. So the client holds back each job's latest task and counts it in the size. Tasks that wait for a job of the same stream are held
too, since the pool may not know that job yet. The cost is that a stream of one-task jobs is sent only at its end, or [once it is very long](bugs/endless-generator-sent-nothing.md).

## Counts that outlast the retention

A question kept the counts only while a task waited. Otherwise each shard dropped its part of a job with that part's last result, so `job wait` or a
late link could miss a failure. Keeping failures for good would grow without bound and spoil a name for ever. Now `JobSweep` asks the job's shards, in
every lane if it states `job_lanes`, and drops its part only when no part has an unfinished task, a result or a waiter. Nothing new is stored.

The parts still go one by one. So those with failures go last, and a job of which only expired counts are left is not listed. Each expired part costs
one read on each of the lane's shards, in questions of about 250 jobs. That cost is not measured.

## Figures

Three peers of 500 slots on 6 cores of a 32-core machine with a load average of 37 to 50, one run each, with tasks that sleep 0 ms.

| | |
| --- | --- |
| Sending 1,000,000 tasks after an unfinished job | 40 s |
| The three peers' CPU while those wait | 0.11 cores in all |
| Cancelling them, once that job is cancelled | 14 s |
| From the end of a job of 1,000,000 to the start of its link | 170 ms. Held questions are looked at every 250 ms. |

## Edge cases of waits and followers

These details held when the manual was shortened for 0.9.0.

A task never starts before the jobs in its `--after` have succeeded. A job succeeds only when it has every task that its senders have declared, whichever peers or senders die on the way. If the pool cannot tell, as after a forced recovery that lost tasks of the job, the follower is cancelled with that reason. A recovery from old disks cannot notice a request that both the job's record and the shards of all its tasks have forgotten. The pool refuses a request that would make jobs wait for each other. Of two that do so at the same moment, it may refuse both.

A task with `--after-any` or `--after-failure` starts only once every task that the pool holds of that job has its result. It also waits until each silent peer with a cancelled task has answered or been removed. If a forced recovery takes the job's record and all its tasks, the pool cannot tell when it has ended, and cancels the follower.

A job that waits for another is its **follower**. `--followers` reruns the tasks that were cancelled because the job failed, and those of their followers in turn, in the lanes that your token can see. They keep their own limits and their hold. Tasks that a user cancelled stay cancelled.

The command names each follower that it could not rerun, and then fails. That is one that has no job or has expired, or that follows a job which has expired or has failed again.

If a follower still has other tasks to run, the command stops, so repeat it once that job has ended. To rerun one follower alone, give `job rerun link --state cancelled`.

- The job must exist already. A name means the job in the task's own lane, or else the jobs of that name in all the lanes that your token can see. `123` or `id:123` means the job with that id, and is refused if it is also another job's name.
- A name is looked up once, when the task is accepted. The task's rerun follows the same job.
- An item that failed counts as its rerun does, if the rerun was sent before the follower. `allot job rerun fetch --followers` sends both in that order. It also reruns a follower whose item did not exist, once `fetch` has gained that item.

Both options wait until no task of the job waits or runs, and for its rerun if one was under way by then. A job that is half sent has not ended. If a task was cancelled while its peer did not answer, they also wait until that peer answers or is removed. By then its tasks stand still.

A job in several lanes counts as skipped only if it was in all of them. If the lanes that are left were skipped and another has expired, an `--after` follower is cancelled.

A task with `"after": ["compile"]` starts once that job has succeeded. `after_any` waits until a job has ended in any way, and `after_failure` until it has ended without succeeding. Each may name 100 jobs, by name or id. A job counts once for each of its lanes: a task may wait for 10,000, and a request for a million.

Tasks of one name in several lanes are several jobs. Those that 0.8.0 or an earlier release took in one request, and reruns that are made together, are **siblings**: a task that waits for one waits for all.

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

A queue with `after_each` has at most 1,024 tasks, and a bit for each that waits or is ready. It waits until the other job is whole, so an item that is absent then never comes. `ItemWaits` then asks the shards of the items' keys, even if the queue still waits for further jobs. `ItemWatches` there answers at once, or stores a row of watchers beside the task, and passes a failed item on to the job's rerun. A queue that nobody watches pays nothing for this.
