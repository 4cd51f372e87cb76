# A resent task was missing again once it had expired (recheck-names-6)

It came with [the notes of missing tasks](../missing-tasks.md).

**Found by.** A model tester of that fix, on real peers.

**How it showed.** A refused task was resent alone after 40 s, succeeded, and expired while its job still ran. Nobody read the job meanwhile. The job then stayed `incomplete`, though every task had succeeded.

**Cause.** A shard looked only for what its open queues expected, and a queue that is idle for 30 s is shelved.

**Fix.** Each shard also goes through all its jobs' counts eight times in a retention, and at least hourly, and looks for what they expect. Keeping the queues open would have polled every abandoned job every 5 s for a week.

**Cost.** The round reads a page of counts in a tick. It was not timed.

**What is left.** A task can still expire unseen if the noting shard is away for a whole retention, or if the retention is cut to less than the task's age before the next round. The job then lacks it until it is sent again. That is by reading: `evenIfTheRetentionIsThenCutBelowTheirAge` was written to show the second case, and passes.

**Test.** `MissingTasksStoriesTest.andOneWhoseMissingTasksWereResentMuchLater`.
