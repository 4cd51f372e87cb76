# A taker of files and its job waited for each other (recheck-jobs-2)

**Found by** a model tester who tried to break the mends of jobs.

**How it showed.** `fit` was sent with `--input-from sim` after `sim` had succeeded. While it was queued, `sim` gained a task with `--after fit`. Neither ever ended.

**Cause.** A wait that is met at once is not entered for the check of cycles. But a taker waits again if its job is extended.

**Fix.** The jobs of a task's inputs are always entered.

**Cost.** Such an extension is refused until the taker's job has ended, even if it already has its files.

**Test.** `FollowerTimingStoriesTest.aJobCannotComeToWaitForATaskThatIsYetToTakeItsFiles`.
