# A job's record disagreed with its shards after a restore or a recovery

**Ids:** repairs-1, backup-4, backup-10, backup-11, and the jobs' part of N8.

**Found by** a model tester of backups, and one of the operator's tools.

| How it showed | Cause | Fix | Story in `LostWritesStoriesTest` |
| --- | --- | --- | --- |
| A follower started beside a task whose result was forgotten. | A forced recovery compared only the numbers of tasks, and tallies only rise. | It gets the checks of a restore. | `aFollowerWaitsForATaskWhoseResultWasForgotten` |
| A job succeeded though its record had forgotten a request. | The same. | The same. | `aJobWhoseRecordForgotARequestDoesNotSucceed` |
| 13 of 20 held tasks started. | Shards had a later release than the record. | The record takes the latest control. | `aForgottenReleaseLiftsNoLaterHold` |
| A rerun of one task hid another's failure. | A record has only the number of tasks that its rerun repeats. | It drops the rerun if the failures may be others. | `aRerunOfAForgottenFailureMendsNoOther` |
| A job lost a lane and succeeded. | A missing sibling counted as expired after half the retention. | It counts as lost for all of it. | `aLostLaneOfAJobIsMissedForTheWholeRetention` |

[The design](../going-back-in-time.md) has the options and costs.

**What stays.** A request that the record and all its tasks' shards have forgotten leaves no trace. Nor does a revocation or the finish of an upgrade that no surviving voter has. A lane that was lost over a retention after the job's last request looks like one that has expired.
