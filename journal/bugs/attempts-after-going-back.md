# Tasks ran twice, or not at all, after their shard went back in time

**Ids:** backup-9, N29, repairs-8, and N15.

**Found by** a model tester of backups, and one of the operator's tools. The last three rows came from reading, and a story then showed each.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restored task with `--stdout` failed with 126 and never ran. | Files of forgotten attempts marked its number as overtaken, which counted as the task's failure. | The worker declines that launch. The owner ignores a stale claim, and gives a present one the next number. | `OutputFilesTest.anAttemptThatBeginsAfterALaterOneLeavesItsFilesAlone` |
| A restored at-most-once task ran twice after a refused refill. | The refill replaced the entry of the earlier restore, and was then deleted. | That entry stays behind the pending one. | `aRefusedRefillDoesNotLetARestoredTaskRunTwice` |
| It also ran twice after a forced recovery. | Only a restore made it `lost`. | A shard notes the era in which it was opened by force. | `aTaskThatMayRunOnceDoesNotRunAgainOnceItsRunIsForgotten` |
| One worker had two runs with one id and number. | The new claim came before the order to stop the forgotten run. | The worker kills the old run, and gives the claim back. | `aWorkerNeverHasTwoRunsOfOneTask` |
| Shards that served stayed listed as waiting for a backup. | A refill stopped at the first shard that had a disk. | That refusal probes the others. | `aRefusedRefillLeavesNoShardThatServesWaitingForIt` |

The stories are in `LostWritesStoriesTest`. I first meant to report an overtaken launch as the peer's fault. That would set a sound peer aside, and fail the task at its third peer.

**Cost.** A forced shard ends all its waiting at-most-once tasks as `lost`, even if it has lost nothing, as it cannot tell. At level 5 only its first owner knows to.

## Numbers of attempts repeated (N15, N29)

`ALLOT_ATTEMPT` is offered as a fencing token, but a restored task counted on from its backup. By reading, the fence in the Slurm commands' shell then took a forgotten attempt's file for a later one's, and failed the job.

**Fix.** The token and the count are now two numbers. Results, logs and limits keep the count, which is `ALLOT_ATTEMPT`. The token is `ALLOT_FENCE`. From level 6, that of a task that may have been forgotten leaps by the seconds since 2026 began, or by 1,000 over the shard's last leap if that is more. A count of restores would not do, as two restores of one backup know nothing of each other. Slurm's fence passes over the skipped numbers.

**Test.** `anAttemptsNumberIsNotGivenAgain` was expected to fail. It now compares the tokens that the launches got, where it asked for a higher count. On real peers, one task got 1, 32283820 and 32283829 from two refounds of the same copies.

My first version made `ALLOT_ATTEMPT` itself leap. A model tester showed that the Python client, also that of 0.7.0, names an outcome's file by it and reads that by the result's count, so every large outcome was lost after a restore (recheck-back-3). Stored jobs of 0.7.0's `sbatch` take it for a count too. So a program that fences by `ALLOT_ATTEMPT` must change to the new name.

**What stays.** At level 5 the numbers repeat. Two restores of one backup are told apart only by the pool's date. A backup cannot know of a later cancel.

That tester withdrew recheck-back-2, and recheck-back-1 was a lead that held. A restored task is declined once for each forgotten attempt's `--stdout` file, with no blame. That only inflates its count.

## One wrong clock lowered a token (recheck-back-7)

**Cause.** A refounded pool has no date before its first view, so the leap went by the first proposer's own clock. If that was a day ahead, the next refound of the same copies leapt less far.

**Fix.** A folder that has just been refounded tells its clock in its promise, or in its answer to a forced recovery. The first view takes the middle one for its date.

**What stays.** If only two copies are recovered by force, nothing says which of two clocks is right.

**Test.** `oneClockThatIsAheadMakesNoLaterFenceFall` refounds the same copies four times, with and without force, and failed before. It replaces an expected failure which gave two dates to one pure function, so that no mend of the date's source could have passed it.
