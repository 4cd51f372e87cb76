# A store with an unreadable sector never healed

Id: disks-5. A model tester of storage found it.

**How it showed.** One sector of a table gave EIO. The scan said nothing, and the peer gave up its shards and took them again, four times in 150 s.

**Cause.** Only a wrong checksum or a missing file counted as damage.

**Fix.** `BadSectors` reads the file that the error names twice more, with a synced write before, between and after. If the reads fail and the writes work, it is damage.
Taking every EIO for damage would set all stores aside in one outage of shared storage.

**Cost.** The check runs on the thread that met the error, so it can hold up the peer once for as long as the file takes to read.

**Test.** `RocksStoreTest.aFileThatStaysUnreadableOnAWorkingDiskIsDamage`.
