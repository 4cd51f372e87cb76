# A mended job read as failed again once its rerun had expired

**Open.** A model tester of the clients saw it once, and a story then showed it.

**How it showed.** A job had a failure, which a rerun mended. The job was then extended, so it outlasted the rerun. Once the rerun had expired the job read `failed`, and `job rerun` refused it.

**Cause.** By reading, a job keeps its counts until all its tasks have expired, but only the rerun's own counts say that a failure was mended.

**Fix.** We had no time to try one. The job would have to record the mend, or keep its rerun's counts for as long as its own.

**Test.** `JobStoriesTest.aMendedJobThatHasGrownStaysMendedOnceItsRerunHasExpired` is the expected failure.
