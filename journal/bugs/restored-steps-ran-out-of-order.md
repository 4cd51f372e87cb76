# After a restore, a limited job ran late steps first

Id: warden-4 of 0.9.0. A model tester of the operator's tools found it.

**How it showed.** A `%1` array ran while a backup read its shards. After the restore its steps ran as 11, 19, 26, 12 and so on.

**Cause.** Each shard had the step that was running when it was read. A task that had started before asked for its permit ahead of all others.

**Fix.** Such a task asks in its own item's place. Without a restore that is the first place anyway, unless a task of higher priority has come since.

**Cost.** A report reads up to 128 of those tasks' rows.

**Test.** `BackupStoriesTest.aLimitedJobKeepsItsOrderThoughItsShardsHadComeToDifferentItems`, which failed before.
