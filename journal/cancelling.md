# What a cancelled task pays

The owner used to record a cancel at once, and charge the time since the claim. It cannot know more: a claim commits before its task starts,
and a wide task may then wait minutes for its slots. Such a task was charged for all of that wait, times its slots.

| option | verdict |
| --- | --- |
| Charge nothing for a cancelled run | Only reasoned about. A team could run for free by cancelling just before the end. |
| Have the worker report each start | Only reasoned about. One more message for every task, to serve the few that are cancelled. |
| Refund once the worker is heard | Only reasoned about. A result and its charge are one record, and nothing leaves the spent account. |
| **Ask the worker to stop, and record what it answers** | Built. It costs a cancel one more round trip, and the result now keeps the task's output. |

The wish to stop is not stored. The cancel is answered only with a result, so after a failover its caller asks again; and a run that was stopped
says so in its outcome, which any owner records as cancelled. A worker that is silent for 2 s is not waited for, and its attempt is free, like
one on a crashed peer. The simulator's check became stricter: no task pays more than its runs took, by the workers' own records.
