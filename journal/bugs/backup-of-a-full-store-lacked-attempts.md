# A backup of a full store lacked earlier attempts' output (vault-5)

**Found by.** A model tester of the fixes to backups and the file store.

**How it showed.** While the store refused writes, a backup was called whole, and had none of the long output of earlier attempts.

**Cause.** An attempt's object only points to the one with the bytes. The peer followed that pointer through the watched store, which is away while it is full, and otherwise gave the bare pointer.

**Fix.** It follows the pointer through `BackupStore`, which needs no writes. It also gave the bare pointer if the task's shard did not answer. That is now an error, which the client retries.

**Still open.** If only a peer has an earlier attempt's output, and is down during the backup, the backup lacks it and is called whole. No row says whether that attempt printed anything.

**Tests.** `StoredOutputTest.aBackupReadsAnEarlierAttemptFromAFullStore` and `test_a_store_that_takes_no_writes_gives_its_earlier_attempts`. Both failed with the fix undone. The tester's script held.
