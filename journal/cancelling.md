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
