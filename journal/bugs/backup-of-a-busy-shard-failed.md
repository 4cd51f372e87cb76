# A backup of a busy shard failed (N54)

A model tester of backups found it, and it was a known issue of 0.7.0.

**How it showed.** `allot backup` began a shard again whenever 64 MiB of it changed while it was read, and failed after ten tries.

**Cause.** The owner kept the old value of every changed row on its heap, so it had to give up at some size.

**Fix.** The store takes the snapshot: one of RocksDB, with the writes that still wait in memory laid over it. The old values then stay on the disk. The code that kept and merged them is gone, and the scan no longer walks through rows that were added since.

**Cost.** While a shard is read, that peer's compactions cannot free rows that are deleted meanwhile. A snapshot that a client abandons lasts two minutes. The speed of a backup was not measured again.

**Tests.** `ShardSnapshotTest.aSnapshotLastsHoweverMuchOfItsShardChanges`, and `RocksStoreTest.aSnapshotHasTheRowsOfItsMomentWhetherOrNotTheyWereSynced` for the real store. A first story, which cancelled 72 MB of tasks during a backup, passed on the old code too, and was dropped.
