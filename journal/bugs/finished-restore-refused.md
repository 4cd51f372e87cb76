# A restore that had just finished could not be run again (backup-7)

**Found by.** A model tester of backups.

**How it showed.** `allot restore` was interrupted in its last call. Run again as the manual says, it told the operator to start on empty folders, though tasks ran already.

**Cause.** Founding, refilling and loading each knew their own restore only while it was pending.

**Fix.** Each goes by the backup's id, and a shard that has finished answers that it needs no page. A plain success would have misled an operator who restores the same file a week later to go back once more. So the command says that nothing was changed, and both clients return false.

**Tests.** `BackupStoriesTest.aRefillThatHasFinishedMayBeRunAgain`. Another story there demanded the refusal. It now demands that the second restore changes no revision and loses no later task, and that another backup is still refused.

Both were later seen to fail with the fix undone.
