# A backup failed while workers came and went (part of Q71)

**Found by.** A model that profiled backups. A pool of 4,000 workers had once taken 288 s for 57 MB, perhaps for this reason.

**How it showed.** A pool had a million results, and one worker joined again and again. After 34 s, `allot backup` said that the pool's configuration changes too fast to be saved.

**Cause.** Shard 0 is read [between two heads with the same `audit_mark`](backup-lost-audit-entries.md). While the head has no audit entries, that mark is the epoch, which each join raises. The second head was read after the shard's last page, so no view could change for as long as that took, in one of ten tries.

**Fix.** Only the moment of the snapshot matters, so both clients read the second head after the first page. A try that fails now costs one page.

**Tests.** `BackupCommandsTest.viewsThatChangeWhileShard0IsReadDoNotMakeItBeginAgain`, and its twin in `test_backup.py`.

**What the fix broke.** A snapshot of shard 0 now waits while the head is read, and an owner kept only four. Eight backups that began together took each other's, and `test_backups_that_begin_together_are_all_kept` failed twice on crowded cores. An owner now keeps 32, each with one page in memory. `BackupStoriesTest.eightBackupsThatBeginTogetherKeepTheirSnapshots` shows it.
