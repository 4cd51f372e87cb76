# New tasks of a job of 0.6.0 had no job id (levels-4, open in part at level 5)

**Found by.** A model tester of upgrades.

**How it showed.** Upgrade from 0.6.0, and add a task to a job from before. It has neither `ALLOT_JOB_ID` nor `job_id`. By reading, `squeue` and `sacct` omit it.

**Cause.** `RecordImport.add` gives the job a `JobRef` with no number, for good. `Claims` and `Results` take the id from that, by way of the queue's key.

**Fix.** From level 6, a new task of such a job brings the record's id, and its queue keeps it. Deriving the id from the name would need no format, but would not match the ids that 0.7.0 has given.

**At level 5** no task or row has a place for it. So a shard's owner asks the job's home before it takes such a task, and keeps the id in memory (`ImportedIds`). A variable or a tag would change the task's digest, and make a resend to a peer of 0.7.0 conflict. The cost is one more call for each such job and shard.

**What stays.** A task that was sent at level 5 loses the id if its shard moves while it is unfinished, until the job is sent more. The new owner cannot tell it from the tasks of 0.6.0, which must run while the home is away.

**Tests.** `OldJobStoriesTest.aNewTaskOfAnOldJobHasItsId` and `aNewTaskOfAnOldJobHasItsIdOnceTheUpgradeIsFinished`. `andKeepsItThroughARestart` is expected to fail.

**Since level 7** no pool [runs at level 5](../leaving-a-level-behind.md), and the code for it is gone.
