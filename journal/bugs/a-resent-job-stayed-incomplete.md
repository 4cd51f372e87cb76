# A job stayed incomplete though all its tasks had come again

Id: brink-4 of 0.9.0. A model tester of limits found it.

**How it showed.** Over 50,000 of a job's tasks were refused and sent again. All 100,000 succeeded, but the job was said to miss 18,229, and its follower never started.

**Cause.** Since every settlement read all that a job lacked, the job listed only 50,000 tasks in 1,000 gaps. It counted the rest, and only `job close` lowered that count.

**Fix.** A job lists all that it lacks, now that [a settlement reads little](resending-refused-tasks-stalled-the-home.md). Beyond 250 settled gaps the smallest are merged. A job that lacks a million tasks takes only requests that resend some. A cancel looks for one step's worth of them, and a close leaves their rows to be deleted in pages.

**Cost.** A count that 0.9.0 has stored stays until `job close`, as it has no keys. Two identical tasks in conflict need a resend each once their gaps are merged, where one could stand for both.

**Test.** `MissingTasksStoriesTest.aJobIsWholeOnceAllOfVeryManyRefusedTasksHaveComeAgain`, which failed before. It replaces the test that demanded the old bound.
