# `job wait` lost a job that expired while its rerun ran (recheck-jobs-5)

**Found by** a model tester of the fixes to jobs. Moving the test of success into the pool had caused it.

**How it showed.** With a short retention, `job wait c` exited with "there is no job" while `c.rerun-1` still ran.

**Cause.** The wait now asked only for the first name.

**Fix.** If the job is gone, and each part that had not succeeded was last seen with a rerun, `job wait` and `job watch` go on with those reruns.

**Test.** `JobEndingsTest.aWaitGoesOnWithTheRerunOnceTheJobHasExpired`.
