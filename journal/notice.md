# A worker has notice of a task while its claim is committed

**Problem.** A start took five hops and one sync, and only then did the worker begin to launch. On 20 busy machines at `c03224a8`, the launch took 4.9 of 25.3 ms at the median.
A task that was sent to a worker which had just died also waited about 15 s, until that worker was removed, since the owner could not know that it had not started.

| Step | Before | Now |
| --- | --- | --- |
| Client to gateway, gateway to owner | 2 hops | 2 hops; a client that calls the owner saves one |
| Owner to replicas, sync, and back | 2 hops and a sync | The same. Meanwhile the worker has its notice, answers, and prepares the command. |
| Owner to worker | 1 hop | 1 hop |
| At the worker | A cell, a clone, confinement and exec | One write, and exec |

The claim was already in the same batch as the task, so there was no second sync to save.

| Option | Verdict |
| --- | --- |
| Start before the commit | No. If the owner dies, the retry runs beside the first run. The swarm catches it as a planted bug, on its first seed. |
| The replicas tell the worker that they have synced | Not built. It saves a hop, 1.4 to 2.4 ms, for four more messages, and needs links from every replica to every worker. Above all, the owner could then never know that a task has not started. |
| The same, but only once the owner has had the worker's answer | Not built. It saves the lesser of a hop and a sync, for five more messages. |
| **The owner sends the claim once it is committed and the worker has answered** | Chosen (`f8b9aa73`). The answer takes a round trip, as the commit does, so it adds no wait. |

A claim that has no answer 150 ms after its commit has never been sent, so the owner takes it back and counts no attempt. The shard passes that worker over until it answers, and doubles its patience with a worker that answers late.
In a story, tasks for a worker that has just lost power start elsewhere within 200 ms. An answer to an offer needs no notice, as the offer is a sign of life. So a full pool's steady traffic has no more messages, and an unasked claim has two more.

The orders themselves did not change, so no promise rests on a notice or its answer.

**A wrong guess.** We first matched a prepared command by its whole assignment, in case a later owner reused an uncommitted claim's number. Those numbers begin with the term, so it cannot.

**Not timed alone.** The hops above are counted from the code, and the simulator's launch times are assumed. No real run has compared this commit with its parent, so the cost of the two messages is unknown too.
