# New tasks of a job of 0.6.0 had no job id (levels-4, open at level 5)

**Found by.** A model tester of upgrades.

**How it showed.** Upgrade from 0.6.0, and add a task to a job from before. It has neither `ALLOT_JOB_ID` nor `job_id`. By reading, `squeue` and `sacct` omit it.

**Cause.** `RecordImport.add` gives the job a `JobRef` with no number, for good. `Claims` and `Results` take the id from that, by way of the queue's key.

**Fix.** From level 6, a new task of such a job brings the record's id, and its queue keeps it. Deriving the id from the name would need no format, but would not match the ids that 0.7.0 has given.

**What stays.** Tasks that are sent before `allot upgrade finish` have no id, as level 5 has no place for it. So the find's script still shows the bug. A copy of it runs `allot upgrade finish` right after `pool.upgrade()`, and so asks for less.

**Tests.** `OldJobStoriesTest.aNewTaskOfAnOldJobHasItsIdOnceTheUpgradeIsFinished`. `aNewTaskOfAnOldJobHasItsId` is still expected to fail.
