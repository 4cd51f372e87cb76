# Another job's rerun mended a job (witness-2)

**Found by.** A model tester of the clients' records.

**How it showed.** `X` had a failed and a cancelled task, and only the first was rerun. After `job rerun Y --as X.rerun-1`, `X` succeeded and its follower ran.

**Cause.** [Our mend for reruns in several steps](link-to-a-rerun-vanished.md) counts all of a rerun's tasks as repeats of its job's. It refused ordinary tasks there, but not another job's repeats.

**Fix.** A job's own rerun refuses those too, with 409. It costs nothing.

**Test.** `FalseSuccessStoriesTest.aJobsRerunTakesNoRepeatsOfAnotherJob`, which failed without the fix.
