# When the status blames a peer

**Problem.** Five healthy peers ran a job of 120 in which every fifth input was bad, with two retries. The status then said that one of them "fails tasks that succeed on other peers", which pages an operator.
A shard blamed a peer by the same evidence on which it avoids one: two failures in a row, at a rate that it took to be zero until a peer had failed and then succeeded. A job's last tasks are its retries, so they make such runs on every peer, and no success follows to clear them.

**Chosen.** Avoiding stays as it was, as a mistake costs little. Blame now needs more:

- A retry that fails again counts against no peer. It raises the job's own rate of failures.
- That rate comes from all results but the run in question. The run's chance, times the number of results, must be under 0.001, after 12 successes or more.
- Two failures of the run must be the shard's own. A worker's warning tells of other shards' failures, but not of their successes.
- Blame is withdrawn as soon as later results explain the run.

Without the third rule, the sixth simulated job with a tenth of bad inputs still blamed a peer. With it, none of 280 jobs did, with a half to a tenth bad and 0 to 2 retries. A broken peer is still named after one job of 100.

**That was not enough.** In 9 of 118 black-box scenarios, a quarter of whose commands fail at random, a healthy peer was still blamed. A shard's counts begin again whenever a queue empties, so it judges many small samples, and one in a few hundred looks like a broken peer.
So the worker must now agree. It sees the job's tasks from all shards, and says so once 4 have failed in a row there, or 8 if the job has ever succeeded there.

**Limit.** A broken peer that has failed fewer than 4 tasks of a job is avoided, but not named.

## Tasks that take their peers down

These details held when the manual was shortened for 0.9.0.

If three peers in a row are lost within five minutes of taking a task, it waits 30 s before its next attempt, and twice as long after each further loss, up to about an hour.
