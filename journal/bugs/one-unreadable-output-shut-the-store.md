# One unreadable output shut the store (vault-4)

**Found by.** A model tester of the fixes to backups and the file store.

**How it showed.** S3 answered 500 for one stored output, and each read of it shut the store on that peer. A piece whose HEAD failed too ended `backup --skip-lost`.

**Cause.** [The earlier fix](one-unreadable-object-shut-the-store.md) covered only reads of pieces and sets.

**Fix.** It covers output too. A backup reads an object alone if it cannot learn its size, and that read tells a bad object from an outage.

**The rest.** A HEAD that failed for one key during a send still counted as an outage, and so did a pin that could not be read. Both are now told from an outage in the same way. Their callers wait as before, since taking such a piece for absent would have a throttled bucket refuse submissions as invalid. But the store serves all others. `SweepFaultsTest.aPieceWhoseSizeCannotBeReadShutsNothing` was expected to fail, and passes. No test has a pin.

**Test.** `StoredOutputTest.oneUnreadableOutputNeitherShutsTheStoreNorEndsABackup`, which failed with the first half of the fix undone. The tester's script held.
