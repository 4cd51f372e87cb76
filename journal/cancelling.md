# What a cancelled task pays

The owner used to record a cancel at once, and charge the time since the claim. It cannot know more: a claim commits before its task starts,
and a wide task may then wait minutes for its slots. Such a task was charged for all of that wait, times its slots.

| option | verdict |
| --- | --- |
| Charge nothing for a cancelled run | Only reasoned about. A team could run for free by cancelling just before the end. |
| Have the worker report each start | Only reasoned about. One more message for every task, to serve the few that are cancelled. |
| Refund once the worker is heard | Only reasoned about. A result and its charge are one record, and nothing leaves the spent account. |
| **Ask the worker to stop, and record what it answers** | Built. It costs a cancel one more round trip, and the result now keeps the task's output. |

A worker that is silent for 2 s is not waited for, and its attempt is free, like one on a crashed peer. The simulator's check became stricter: no
task pays more than its runs took, by the workers' own records.

## With a grace period

At first the wish to stop was not stored: a cancel was answered only with a result, so after a failover its caller asked again. A grace period of
up to five minutes broke both halves of that. No HTTP call should be held so long, and the 2 s would have made every slow exit free and thrown its
output away.

| option | verdict |
| --- | --- |
| Wait for the grace period plus 2 s | Only reasoned about. A cancel on a dead peer would take 12 s by default, and up to five minutes. |
| Answer at once, with the task still running | Only reasoned about. Programs rely on getting the result. |
| **Store the wish in the claim, repeat it every 500 ms, and give up after four unanswered repeats** | Built. |

The shard counts questions and not time, so a stall of its own is not taken for the worker's silence. The repeats rest on a committed claim, so they
cost no write. A call is answered after 15 s at the latest, which covers the default grace period, and the clients then wait for the result. A worker
that still answers 30 s after SIGKILL was due has a process that is stuck in the kernel, and is given up too.

## When a late call is refused

These details held when the manual was shortened for 0.9.0.

A call that is delayed in a stalled peer could undo a later change of lanes, tokens or cordons. To rule that out, read `GET /v1/revision` before each try and pass it as `revision=N`, as both clients do. The answer is then 412 if the pool has changed since. A change is also dropped if its caller hangs up before it is made. In the same way, the body of a drain or a recovery may name the `peer` of `GET /v1/status`, and that of a recovery its `epoch`.

| Call | Gets 412 if, since the read |
| --- | --- |
| Hold, release, priority, abandon, cancel | The job or a rerun of it was changed, cancelled, closed or rerun, or was sent anything and the call comes over 2 s after the read. |
| Close, rerun | The job was changed, cancelled or closed, or was sent anything new. |
| Rerun with `followers` | That, or a follower that it would rerun was cancelled over 4 s after the read. The reruns before that follower's stand. |
| Signal | The task had a signal that was sent later, or began another attempt. |

A call whose effect already holds succeeds all the same, and adds nothing to the audit log. A 412 says nothing of earlier tries, which may have been carried out. After one, read the revision again only if the call is still meant. The clients do that by themselves within 2 s of their read, and otherwise fail with `overtaken`.

A call that stalls between peers is checked again, if the job has gained tasks and over 2 s have passed by the pool's date. A call that names no revision is dropped if its caller has hung up. A proxy that keeps the connection open defeats that.
