# Tasks ran twice, or not at all, after their shard went back in time

**Ids:** backup-9, N29, repairs-8, and N15, which stays open.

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

**What stays.** Attempt numbers still repeat. A number is a place in the task's list of peers, which results and logs go by, so a leap needs another format, and I did not try it. The fence in the Slurm commands' own shell goes by that number too, and by reading it still fails such an attempt. Followers [now wait again](met-wait-outlived-its-result.md) for a forgotten result. A backup cannot know of a later cancel.
