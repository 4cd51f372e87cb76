# One unreadable output shut the store (vault-4)

**Found by.** A model tester of the fixes to backups and the file store.

**How it showed.** S3 answered 500 for one stored output, and each read of it shut the store on that peer. A piece whose HEAD failed too ended `backup --skip-lost`.

**Cause.** [The earlier fix](one-unreadable-object-shut-the-store.md) covered only reads of pieces and sets.

**Fix.** It covers output too. A backup reads an object alone if it cannot learn its size, and that read tells a bad object from an outage.

**Still open.** A HEAD that fails for one key during a send still counts as an outage, as `SweepFaultsTest.aPieceWhoseSizeCannotBeReadShutsNothing` shows. By reading, so does a pin that cannot be read. Taking such a piece for absent would mend a resend, but a throttled bucket would then have submissions refused as invalid.

**Test.** `StoredOutputTest.oneUnreadableOutputNeitherShutsTheStoreNorEndsABackup`, which failed with the first half of the fix undone. The tester's script held.
