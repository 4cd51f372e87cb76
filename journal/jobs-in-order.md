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
