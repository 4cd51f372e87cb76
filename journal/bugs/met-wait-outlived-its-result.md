# Jobs and followers were judged wrongly after a recovery

**Ids:** N15, admin-3, admin-5, admin-6, and a job's cancel of N8.

**Found by** model testers of backups and of the operator's tools. The forgotten wait and cancel were known from reading.

| How it showed | Cause | Fix | Story in `LostWritesStoriesTest` |
| --- | --- | --- | --- |
| A follower started beside a task that ran again. | A gate that had opened was never looked at again. | In each era it shuts, and asks once more. | `aFollowerThatHasNotStartedWaitsAgainForAForgottenResult`, and the one after it |
| Long after a restore, a restart turned 19 of 20 mended jobs to failed (admin-6). | Nothing called `RestoreChecks.seal`, so each new owner checked again. | It is called. | `aJobThatIsMendedLongAfterARecoveryStaysSoUnderANewOwner` |
| A mended job read as failed if a task succeeded again before the check. | A shard told only whether any task had ended in the era. | A queue keeps the block of its last failure. | `aJobStaysMendedThoughItsForgottenTasksSucceedAgainAtOnce` |
| A partial rerun made a job succeed (admin-5). | The repeat of a forgotten failure counted for a new one. | The tasks of a dropped rerun are in doubt. | `theRepeatOfAForgottenFailureDoesNotCompleteAPartialRerun` |
| A held job's tasks started (admin-3). | The shard granted them before the home had sent it the hold. | It first reads the controls from the lane's other shards. | `aHoldThatOnlyTheTasksShardForgotStands` |
| A cancelled job's tasks ran. | No shard kept a note of the cancel. | The control names the last cancel. | `aJobsCancelThatOnlyTheTasksShardForgotStands` |

The second verdict is milder than the first. A lost task does not run again, so cancelling the followers of a damaged job would lose work for nothing. `aWaitThatWasMetStaysMetIfTheJobIsLost` guards that.

My first version judged the job as it was by then. A model tester showed that a restore which lost nothing then cancelled a follower, for a task that had joined its job later (recheck-jobs-1). Now a job that was sent anything after its first end is not checked again, so its followers behave as before the mend. `aTaskThatJoinedTheJobLaterDoesNotCountAgainstAWaitThatWasMet` shows it. Such a follower can still start beside a task that runs again, so `aFollowerOfAJobThatWasExtendedAfterItsEndWaitsAgainToo` is expected to fail.

**Costs.** The waits, holds and cancels need level 6. If a task fails when it runs again, its follower is cancelled, with its running tasks. A shard that has ever gone back starts nothing of a lane at a new era until the lane's other shards answer, or are known to wait for their disks or a backup.

## What stays

These have expected failures in the same class. I built no fix for them.

| Bug | Why | Test |
| --- | --- | --- |
| A follower that was sent after the job had succeeded does not wait again. | It is stored with no wait. Storing one would give each such request a queue and a round of letters. | `aFollowerThatWasSentLateWaitsAgainToo` |
| A whole job of several lanes reads as `unknown`. | A lane that has expired looks like a lost one. Guessing that it expired would let a job with a lost lane succeed. Telling all siblings of each expiry takes letters by the square of the lanes. | `aWholeJobIsNotUnknownAfterARecovery` |

A job whose task fails anew after the recovery reads as failed until it is rerun again, even if its old rerun repeats that very task.
