# Backups failed while results expired (vault-2)

**Found by.** A model tester of the fixes to backups and the file store.

**How it showed.** On a healthy pool with no file store and a short retention, six of six backups exited with 1.

**Cause.** It came with [the fix that made a gap an error](backup-with-a-gap-was-called-whole.md). A result expired between its page and the read of its output. A lease keeps the store's objects, but nothing keeps a peer's.

**Fix.** A client that cannot get some output asks for its task, and counts no gap if the pool has none. A new status code for the object would have saved that call, but clients of 0.9.0 would have failed on it.

**Cost.** The restored pool has such a result without its long output, until it expires there too.

**Tests.** `BackupCommandsTest.outputThatCannotBeHadIsAGapUnlessItsResultHasExpired` and `test_output_that_expires_during_a_backup_is_no_gap`. Both failed with the fix undone. The tester's script held.
