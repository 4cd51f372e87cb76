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

A restored pool has only its backup. Take two pools that were alike until the backup, of which one then revoked a token. Their files are the same, so no restore can be right for both. `ForgottenChangesStoriesTest.aRevokedTokenStaysRevokedAfterARestore` is expected to fail. To end all tokens at a restore would pass it, and lock out every team.

**A single task's cancel (N8).** This entry used to say that no fix is possible, as only the task's shard heard of it. From level 6, that shard mails the cancel's audit entry to the lane's next shard. A shard that has gone back reads those entries, and repeats the cancels before it starts anything of the lane. `aTasksCancelStands` was expected to fail, and `andItsTaskDoesNotStartMeanwhile` follows it. Each cancel costs a letter and a second row. It is still forgotten if the lane has one shard, if the other shard has lost it too or is waiting for its disks, or after 10,000 later ones.

**The scripts.** Those of backup-4, 6, 10 and 12 take the lowest shard for the first that is saved, but shard 0 now comes last. To adapt them, sort the lane's shards by `(shard == 0, shard)` wherever they use `min`, `max` or `sorted`. In backup-2, have the proxy make the tokens at the `GET /v1/backup` that follows shard 0. Assert in each that `steps` is empty after the backup. So adapted, all five held once, as did their controls.

**Later.** A pool that has gone back now [waits for `allot resume`](../waiting-for-resume.md), which shows the jobs and tokens that would come back. `ResumeStoriesTest` replaces the expected failure for a revocation.
