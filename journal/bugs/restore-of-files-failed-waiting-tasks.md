# Mending an empty store failed the tasks that waited for it (steward-1 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** The store's disk was replaced, and 100 tasks waited for it. `allot restore --only-files` exited with 0, and they had failed for want of their inputs.

**Cause.** The first call of a restore wrote the mark `pool`. A second later the peers took the store for whole, and an input that had not come yet for lost.

**Fix.** The first call writes `filling` and the pool's id, which peers of either release take for a store that is away. A last call writes the plain id. The mark could not simply come last, as `FolderStore` writes nothing to a folder without one. A backup with damaged objects leaves the store away too, since a backup that was copied without its folder would otherwise fail every task. `--skip-lost` puts it in use all the same.

**Cost.** A client of 0.9.0 never makes the last call. [Its restore ends the filling all the same](old-clients-restore-left-the-store-shut.md), but after its `--only-files` the status says to run that with this release.

**Tests.** `BackupFilesTest.aRestoreTakesAnEmptyStoreAndMendsItsOriginalsButLeavesAnothersAlone`, which used to demand the early mark, and `test_one_lost_object_spoils_neither_a_restore_nor_later_backups`. The first failed with the early mark put back, and so did `test_a_restore_may_be_interrupted_at_each_call_for_files`.
