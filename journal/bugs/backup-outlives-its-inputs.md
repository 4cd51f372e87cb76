# A restored task found its inputs deleted (N4, admin-4)

**Found by.** It was known from reading.

**How it showed.** A task waited at a backup, and then succeeded. Its inputs went at the next sweep, so a restore an hour later could not run it.

**Cause.** An input's day of grace was counted from its sending, and not from its last use.

**Fix.** Each sweep writes a pin of the sets that unfinished tasks name. A young pin keeps its sets, so they stay for a day after that.

A model tester of the operator's tools then found that this missed `--input-from` (admin-4). That pin now also names the jobs that tasks wait for.

That left any backup of over a day ago. The peer that serves a backup's last page now notes it in the store. The next sweep of each lane lists all that it leaves, and those objects stay until there is a newer backup.

**Cost.** Inputs count toward the quota for up to a day longer. What only the backup keeps does not count, as a lane could do nothing about it, so the store may hold twice the quotas. Each backup brings a sweep of every lane.

**Still open.** A backup that is neither the newest nor under a day old needs its own copy of the store, and so does a pool that runs beside its original. A pool cannot know which backups still exist, so keeping files for all would mean never deleting any. A backup that fails at the client after its last page counts as the newest. A peer that dies within half a second of that page, or before the store is back, leaves no note.

**Tests.** In `JobOutputsTest`, `aTasksInputsOutlastItForTheSakeOfBackups`, `aTakersInputsOutlastItToo` and `theNewestBackupFindsItsTasksInputsAtNoCostToTheirLane`. `anOlderBackupFindsItsTasksInputs` is expected to fail.

**A model tester then tried the fix** on real peers.

| Find | How it showed | Outcome |
| --- | --- | --- |
| recheck-store-13 | A store that was full of one backup's files never heard of the next. | Mended, as the note is written even to a store that is too full to serve. `SweepFaultsTest.aStoreThatIsTooFullToServeHearsOfABackup` |
| recheck-store-11 | A backup that failed on its client's disk freed the last good one's files. | Open, as a case of `anOlderBackupFindsItsTasksInputs`. The client would have to confirm its backup by a new call. |
| recheck-store-12 | A backup during an outage kept no files if its peer restarted, and none of results that expired meanwhile. | Open. `aBackupInAnOutageKeepsWhatExpiresBeforeItsEnd` shows the second half. |
| recheck-store-17 | A lane passed its quota by sending again what only a backup kept. | Open, and caused by the fix. `whatOnlyABackupKeptIsChargedWhenItIsSentAgain` |

There was no time to try fixes for the three that are open.
