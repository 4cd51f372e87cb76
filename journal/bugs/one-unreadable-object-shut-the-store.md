# One unreadable object shut the store for all lanes (warden-2 of 0.9.0)

**Found by.** A model tester of the operator's tools and the file store.

**How it showed.** S3 answered 500 for one piece. No lane's tasks ran, and neither a backup, a restore nor a resend got past it.

**Cause.** Any failed call counted as an outage.

**Fix.** A piece or a set is unreadable if two reads a second apart fail while the store's mark can be read. That is no outage. A backup records it as a gap, and a restore or a resend writes it anew. The tasks that need it go back to wait, and fail only when they have used up their launches. The tester wanted them to fail at once, but part of a bucket may fail for some minutes, and that must not end tasks.

**Test.** `BackupFilesTest.oneUnreadablePieceShutsNothingAndIsMendedByARestoreOrAResend`.
