# Five leads on files, and the GPUs of ended tasks (N55, in part)

**Found by.** Model testers listed [the leads](../testing-after-0.7.md). Each test here failed without its fix. None was tried on real peers.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A nearly full store came and went, for 283 epochs in 7 minutes. | The probe had one byte. | It is as large as the write that failed, up to 4 MiB. | `SweepFaultsTest.aNearlyFullStoreStaysAwayUntilWhatFailedWouldFit` |
| One damaged pin held up its job's takers and its lane's expiry. | It counted as an outage. | It is read three times, as a piece is, and then left out but kept. The job's record says whether the rest is whole. | `JobOutputsTest.aDamagedPinHoldsUpNeitherTakersNorExpiry` |
| After a restore, a taker failed for results that had "expired". | Pins from after the backup were added to the new ones. | A pin has its era. Once one lists a whole job, those of earlier eras no longer count. | `whatWasPinnedAfterABackupDoesNotCountInTheRestoredPool` |
| A collected link to a virtual environment failed its task. | It brought `bin/python`, which leads out of the folder. | Such a link is only named, if no glob asked for it and its target outlasts the task. | `PackingTest.aLinkToAVirtualEnvironmentDoesWithoutItsInterpreter` |
| A task that had ended was evicted while it waited for the store. | Only a task that had been told to stop was spared. | It is spared too. | `FileStoriesTest.aTaskThatHasEndedIsNotEvicted` |
| Such a task kept its GPUs. | Only its slots were given up. | Its devices are too. | `aTaskThatOnlyWaitsForTheStoreGivesUpItsGpu` |

The story of the eviction first passed without the fix, because the simulated command ignored signals while it stored its files.

**Cost.** A task that waits for the store keeps its memory, and no eviction frees that.

If some of a job's results had expired before the backup, its later pins still counted, and a model tester saw its taker fail (recheck-store-19). A pinned task that has since failed or been cancelled is now struck out, and the next pin records that (`aSuccessThatARestoreHasUndoneIsLeftOutThoughOlderResultsHadExpired`). Taking the earliest pinned tasks until the count fits was not built. After a refill only some shards go back, so it could give a taker the wrong ones.

**Still open.** In such a job, a pinned task that the restored pool never knew still fails the taker, as `norDoesItIfOlderResultsHadExpired` expects. A damaged pin that no waiting task needs stops its lane's expiry for a day, or while a failed taker is kept for a rerun.
