# Equal pieces were charged for each write (files-6)

**Found by.** A model tester of files.

**How it showed.** Tasks that collected the same 30 MiB together failed at a quota of 100 MiB.

**Cause.** The peer added each write to the lane's use.

**Fix.** `Quotas` remembers the keys that it has lately charged, and checks and charges in one step.

**Test.** `FileStoreTest.aPieceThatIsWrittenOftenIsChargedOnce`.
