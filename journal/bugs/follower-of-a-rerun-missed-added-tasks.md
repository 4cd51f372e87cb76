# A task that followed a job under rerun missed the job's added tasks (recheck-jobs-3)

**Found by** a model tester of the fixes to jobs. The fix that lets a rerun stand in for its job had caused it.

**How it showed.** `link` was sent after `compile` while `compile.rerun-1` ran. A task was then added to `compile`, and `link` started before it had ended.

**Cause.** The job was replaced by its rerun once, when `link` was sent, and never looked at again.

**Fix.** The wait also stores the jobs that were replaced. Before it opens, it reads them again. It waits while one is unfinished, and cancels its tasks if the rerun no longer repeats all that did not succeed.

Waiting for both jobs in the usual way would not do, since a job with a failure ends every held question at once. Refusing to follow a rerun that still runs would have broken the manual's recipe.

**Test.** `JobStoriesTest.whatFollowsAJobUnderRerunWaitsForTasksThatAreAddedToIt`.
