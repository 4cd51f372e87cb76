# The sweep deleted backups that lay in the store (warden-1 of 0.9.0)

**Found by.** A model tester of the operator's tools and the file store.

**How it showed.** The operator saved to `backups/` in the folder that was also the file store. A day later those files were gone.

**Cause.** `BackupLeases` took every object under that prefix for a lease, and deleted old ones.

**Fix.** Only an object of one byte with a lease's name, directly in that folder, is a lease. The prefix stays, as peers of 0.9.0 look there.

**Test.** `BackupFilesTest.anOperatorsFilesBesideTheLeasesStay`.
