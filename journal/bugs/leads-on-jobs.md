# Smaller wrong answers about jobs (N27, N28, and leads)

**Found by** model testers of the core and of the clients, mostly as [leads](../testing-after-0.7.md). A test then showed each.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A task with `after_each` and `after` was cancelled, though its item had succeeded. | Items were asked for only after all other waits, and had expired by then. | From level 6 they are asked for once their job is whole. | `FollowerTimingStoriesTest.anItemCountsThoughItExpiresWhileItsFollowerWaitsForAnotherJob` |
| `job logs` exited with 0 for an abandoned job. | It ignored the job's state. | It fails if that is `failed` or `unknown`. | `JobEndingsTest.theLogsOfAnAbandonedJobAreNotWhole` |
| `submit` said that the pool had new tasks already (N28). | Its own resend was answered with `duplicate`. | It compares with what the job had before. | `JobEndingsTest.tasksThatOnlyAnEarlierTryStoredAreNew` |
| `missing` ignored indexes that another `submit` had brought (N27). | Only a part's own sender set its count. | `submit` counts what the other part lacks, if that lists its indexes and is in one lane. | `JobEndingsTest.indexesThatAnotherSubmissionBroughtAreNotMissing` |

At first a failed item also cancelled its follower early. A model tester showed that a handler which was not needed then failed (recheck-jobs-3). Only successes count early now (`aFailedItemCountsOnlyIfItsHandlerIsNeeded`).

A model tester of upgrades then saw that a follower which already waited at `allot upgrade finish` was never asked for early (steward-7). A shard's owner now goes through its queues once when the level rises (`UpgradeStoriesTest.anItemCountsThoughItExpiresWhileAFollowerFromBeforeTheFinishWaits`, which failed without that). If the shard moves during that pass, the rest behave as at level 5.

**Cost.** A resumed `submit` reads its job once more.

**What failed.** I had the home lower every other part's count by each new task. `aLaterPartDoesNotHideTasksThatWereNeverSent` then failed, as the home cannot tell a part's rest from other tasks. So `missing` stays stale for other senders, and `MisleadingReportsStoriesTest.tasksThatAnotherSenderBroughtAreNotMissing` is still expected to fail.

**Left as they are.** A text that is both a task's id and a job's name means the task, as `job cancel` reaches the job and nothing else might reach the task. The manual now says so. A listing that gives a task twice makes no name ambiguous, as both lookups drop repeats. A follower whose shard is away for a whole retention is cancelled with a true reason. I only read the code for these three. A single task that joins a young job of more than one page can still be called old.
