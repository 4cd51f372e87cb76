# A job that had lost its record succeeded, or could not be released

**Ids:** backup-6, backup-12, repairs-7.

**Found by** a model tester of backups, and one of the operator's tools.

**How it showed.** A restore or a forced recovery took a job's record and left some of its tasks. When ten items were added, the job read as `succeeded` with 43 of 50 tasks, 6 of them failed, and its follower ran. A held job stayed `unfinished`, and `job release` said that there was no such job.

**Cause.** Every check started from the records that survived, so nothing looked for tasks without one.

**Fix.** At each new era a home [lists its jobs on all shards](../going-back-in-time.md), and gives each that lacks a record a damaged one under its old id. If a restored record has the name of a later job, the later job takes it. The record stays until a retention after the job's end. My first version let it expire while tasks still waited.

**Tests.** In `LostWritesStoriesTest`: `aJobThatLostItsRecordDoesNotSucceedByBeingExtended`, `aHeldJobThatLostItsRecordCanBeReleased`, `moreJobsThanFitInAPageGetTheirRecordsBack` and `aJobThatHadExpiredDoesNotHideALaterOneOfItsName`.

**Cost.** It needs level 6.

**A false lead.** The testers' scripts passed before the fix. Backups had begun to save shard 0 last, so the scripts missed their moment. With that order they all failed again.
