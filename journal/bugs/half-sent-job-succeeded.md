# A job that was only partly sent read as a success (clients-2, reports-3, K4)

**Found by.** Model testers of the clients, and of faults known from other schedulers.

**How it showed.** `submit` was interrupted after a quarter of an array. `job wait`, `job watch` and `job logs` then exited with 0.

**Cause.** The shards knew the declared size, but only `after` used it. Each other reader had its own test, which was that nothing waits or runs.

**Fix.** `JobProgress.state` is the one test, and `/v1/jobs` gives its result as `state`, with `missing` and `missing_lanes`. A cancel notes how many
tasks each part had. While those add up to all the job's tasks, nothing more is awaited, so waits end and followers are cancelled. A later task takes
that back by itself, so the job can still be resumed. The same mistake was in extending a job: `--array 11-20` after `1-10` declared 10, which the
earlier tasks met. The command line now counts the job's earlier keys too, at the cost of listing them.

Of K4, the pool can know the tasks and lanes of one request, and the clients those of one call, and all now declare them. No more can be known. After
one request with no size, a sender that has finished and one that is about to send more have sent the same bytes, so waiting for the second would make
the first wait for ever.

**Test.** `JobEndingsTest.aHalfSentJobIsWaitedForUntilItIsCancelled` and `theEarlierTasksOfAnExtendedJobCountTowardItsSize`, and
`AfterStoriesTest.cancellingAHalfSentJobEndsTheWaitForIt`.
