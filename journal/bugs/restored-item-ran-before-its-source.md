# After a restore, an item started before its source (steward-12 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** A backup was taken while a pipeline ran. In the restored pool, `--after-each` items started while their sources ran again. Those with `--input-from` failed for good.

**Cause.** After a shard has gone back in time, a queue asks for its items again, but only for tasks that were never claimed. An item that was running in its shard's snapshot came back as a returned task, and nothing asked about those.

**Fix.** A new era puts every claimed item of the queue in doubt too (`ItemWaits.awaitAgain`). Each task that waits again passes `TaskQueue.takeBack`, which keeps it out of line until its source is heard of. A source that has expired counts as succeeded, and one that fails cancels the task. A task that still runs when its source fails is left to end. `JobOutputs.find` also says "not yet" for an item that an unfinished job lacks.

A new field would have needed level 8. The doubt is kept in `wereReady` instead, whose bits 0.9.0 ignores for claimed tasks, so a refill at level 7 is covered. An owner of 0.9.0 asks for no such task, so each new owner asks again for a queue that has any.

**Tests.** `BackupStoriesTest.anItemThatWasRunningWaitsForItsSourceToRunAgain` and `JobOutputsTest.anItemThatRunsAgainIsWaitedFor`. Both failed before the fix. With the doubt about claimed tasks undone, three of the six seeds of `RestoredPipelineTest` failed too.
