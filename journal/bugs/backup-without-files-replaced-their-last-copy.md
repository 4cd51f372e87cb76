# A backup without files replaced their last copy (keeper-6)

**Found by** a model tester of the operator's tools, on real peers. 0.9.0 has it too.

**How it showed.** With the file store lost, `allot backup FILE` advised `--without-files`. That exited with 0, and replaced the only copy of every file.

**Cause.** A backup [takes what the pool has lost](backup-replaced-an-inputs-last-copy.md) from the one that it replaces, but one without files names no object. In a folder it hid the last backup with files from the next one, and from `restore --only-files`.

**Fix.** A backup without files refuses to replace a file that has objects. In a folder, those two go by the newest backup that has any. Python does the same.

**Not chosen.** Carrying the old objects over would give a backup that holds files, and lacks the newer ones with no list of them.

**Tests.** `BackupCommandsTest.aBackupWithoutFilesHidesNoneThatAnEarlierOneHas`, and its namesake in `test_backup_files.py`.
