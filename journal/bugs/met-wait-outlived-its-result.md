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

My first version judged the job as it was by then. A model tester showed that a restore which lost nothing then cancelled a follower, for a task that had joined its job later (recheck-jobs-1). Now a job that was sent anything after its first end is not checked again, so its followers behave as before the mend. `aTaskThatJoinedTheJobLaterDoesNotCountAgainstAWaitThatWasMet` shows it.

**Costs.** The waits, holds and cancels need level 6. If a task fails when it runs again, its follower is cancelled, with its running tasks. A shard that has ever gone back starts nothing of a lane at a new era until the lane's other shards answer, or are known to wait for their disks or a backup.

## Three that were mended later

Each had an expected failure in the same class, and each fix needs level 6. I ran them in the simulator only.

| Bug | Fix | Test |
| --- | --- | --- |
| A follower that was sent after its job had succeeded was stored with no wait, so it did not wait again. | Its queue lists such waits apart, as met. They send no letter until an era begins. | `aFollowerThatWasSentLateWaitsAgainToo` |
| Nor did the follower of a job that was extended after its end. | A record notes that the check has undone its success. All its unfinished tasks are then forgotten ones, so followers wait. | `aFollowerOfAJobThatWasExtendedAfterItsEndWaitsAgainToo` |
| A whole job of several lanes read as `unknown`, as a lane that had expired looked lost. | A lane that expires tells the others, with the sum of their joint requests, so that a late letter cannot speak for a later request. | `aWholeJobIsNotUnknownAfterARecovery` |

A model tester then saw a follower start early on real peers, behind 4,000 parked jobs (recheck-back-5). Gates were shut 100 a tick. Now those in memory shut at once, and the others as they are loaded (`soDoesOneBehindThousandsOfParkedJobs`).

For the last row I first meant to count the retention from the last joint request. That would let a job succeed whose lost lane had waited that long.

**Costs.** Tasks that follow different finished jobs are in different queues, as those of unfinished jobs always were. A follower of an extended job is cancelled if any forgotten task fails the second time, even one that it never waited for. An expiry sends a letter to each other lane.

## Two jobs waited for each other

This was known from reading, and thought to need two shards that go back to different moments. One is enough. A job ends, a second is sent to follow it, and the first then gains a task that follows the second. If the first job's home goes back to before that, its record says that it was never extended. So the follower waited again for all of the job, with the task that waited for it.

Such a record is damaged, and asks each shard whether its tasks have ended. A wait that was met now needs that answer only from shards that have gone back, as no other can have forgotten a result. Taking the job for extended would have been shorter, but the follower would then start beside a task that runs again. `jobsThatFollowedEachOtherEndThoughARecordForgotTheSecondWait` and `soDoTheyIfTheFirstTaskRunsAgain` both failed without the fix. It was run in the simulator only.

**Cost.** A forced recovery at level 5 lists no shards. If the upgrade is finished while a damaged job's forgotten tasks still run, its followers do not wait again, as at level 5.

## What stays

- A job of over 17 lanes sends no such letters, as their bytes grow by the cube of the lanes. It may still read as `unknown`.
- A follower of an extended job does not wait again if it was sent late, or if the job had not succeeded when the shard went back. The job's later tasks may wait for that very follower. `soDoesALateFollowerOfSuchAJob` is expected to fail. We [tried letting late followers wait again](../two-more-tries-on-jobs.patch). That test passed, but one plain refill then left two jobs waiting for each other, which end without it. So we undid it.
- Two jobs that followed each other in turn still wait for each other if the later task's shard has gone back too, at another moment. Counts cannot tell that task from a forgotten one, and guessing would start a follower too early. A cancel ends the wait. `soDoTheyIfTwoShardsGoBackToDifferentMoments` is expected to fail.
- A job whose task fails anew after the recovery reads as failed until it is rerun again, even if its old rerun repeats that very task.

**Since level 7,** what stayed open here is ended or refused by [sealing jobs](../sealing-jobs.md).
