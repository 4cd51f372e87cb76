# A bad sector in the redo log never healed (seats-7)

**Found by.** A model tester of the store, with a block device that failed one sector.

**How it showed.** The peer said that its disk could not be written, and a pool of three stayed down. The same sector in a file of RocksDB healed in seconds.

**Cause.** Each file judged its own errors, and the redo log, the reserve and the sync mark never asked `BadSectors`.

**Fix.** They and the state files all report through `BadSectors.failure`. The test then showed a second fault: the sync mark was read after the database had been opened, so its failure left that open, and every later try failed with "is open already". It is now read first.

**Cost.** After an I/O error the file is read twice more.

**Test.** `RocksStoreTest.aFileThatStaysUnreadableOnAWorkingDiskIsDamage`, for four files.
