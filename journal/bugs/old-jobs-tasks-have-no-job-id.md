# New tasks of a job of 0.6.0 have no job id (levels-4, open)

**Found by.** A model tester of upgrades.

**How it showed.** Upgrade from 0.6.0, and add a task to a job from before. It has neither `ALLOT_JOB_ID` nor `job_id`. By reading, `squeue` and `sacct` omit it.

**Cause.** `RecordImport.add` gives the job a `JobRef` with no number, for good. `Claims` and `Results` take the id from that, by way of the queue's key.

**Fix.** None was tried.

**Test.** `OldJobStoriesTest.aNewTaskOfAnOldJobHasItsId` is expected to fail.
