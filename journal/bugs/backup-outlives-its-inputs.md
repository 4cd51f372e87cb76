# A restored task found its inputs deleted (N4, admin-4)

**Found by.** It was known from reading.

**How it showed.** A task waited at a backup, and then succeeded. Its inputs went at the next sweep, so a restore an hour later could not run it.

**Cause.** An input's day of grace was counted from its sending, and not from its last use.

**Fix.** Each sweep writes a pin of the sets that unfinished tasks name. A young pin keeps its sets, so they stay for a day after that.

A model tester of the operator's tools then found that this missed `--input-from` (admin-4). That pin now also names the jobs that tasks wait for.

That left any backup of over a day ago. The peer that serves a backup's last page now notes it in the store. The next sweep of each lane lists all that it leaves, and those objects stay until there is a newer backup.

**Cost.** Inputs count toward the quota for up to a day longer. What only the backup keeps does not count, as a lane could do nothing about it, so the store may hold twice the quotas. Each backup brings a sweep of every lane.

**Tests.** `aTasksInputsOutlastItForTheSakeOfBackups` and `aTakersInputsOutlastItToo` in `JobOutputsTest`, and all of `BackupFilesTest`.

## The second design

A model tester tried that fix on real peers.

| Find | How it showed | Fix |
| --- | --- | --- |
| recheck-store-11 | A backup that failed on its client's disk freed the last good one's files. | A client confirms a file once it is synced. The pool keeps the files of the last confirmed backup, and of the newest. |
| recheck-store-12 | A backup during an outage kept no files if its peer restarted. | The configuration notes the backup before its last page is served. |
| | It kept none of the results that expired before the outage ended. | Each sweep lists what is in use, and a backup's listing also has what was in use since the one before. |
| recheck-store-13 | A store that was full of one backup's files never heard of the next. | The store no longer has to. |
| recheck-store-17 | A lane passed its quota by sending again what only a backup kept. | A sweep publishes hashes of those pieces. A sender is charged for them before its set is written. |
| keeper-2, keeper-3 | Another model tester lost a backup's files by shortening the retention just after it, and through a peer that noted an earlier backup late. | The same changes mend both. |
| recheck-keep-3, recheck-keep-6 | A third found that this design lost the files of a backup that was saved while the store was full, or refused one write. To keep a store from staying full, it had stopped looking back once a listing was refused. | It always looks back, and remembers refused listings, so the next backup frees the room. Using the ballast was not built, as a listing could then take the room that deleting needs. |
| A lead | `Sweeper.removeDead` deleted a lane's files while a backup's listing was due. | A dead lane goes through `BackupHold` like any other. |

| Option | Why it was not built |
| --- | --- |
| Keep the note on the peer's disk | That peer may be down when the store is back, and the sweep comes at once. |
| Refuse a backup while the store is away | A backup matters most during faults. |
| Keep the last few backups, with no confirmation | A client's disk that is full fails every night. |
| Keep all that exists at a backup | That includes the last backup's files, so nothing would ever go. |

**Cost.** A backup takes two decrees in a pool with a store. After the first backup, each sweep writes about 85 bytes for each object. A lane's first listing also keeps what had expired since its last sweep. Two backups that differ may hold twice a quota. A pool that is still at level 5 keeps only the day of grace, and deleting an object no longer gives up a backup's files.

**Still open.** An older backup needs its own copy of the store, and so does a pool that runs beside its original (`anOlderBackupFindsItsTasksInputs` is expected to fail). No fix is possible: an operator who keeps Monday's file and one who deletes it make the same calls, so serving the first would mean never deleting a file for the second. A backup to a pipe is never confirmed, as its client cannot know where it ends up, so the next one takes its place even if that fails after its last page.

## A backup that was overtaken (steward-5)

A model tester of the operator's tools let a backup to a pipe end while another was syncing its file. That one said `Saved`, but its confirmation changed nothing, so the next backup to a pipe freed its files.

**Fix.** The hold now also names the backup that counted as saved when it was read. While that is still so, a confirmation makes the newest backup count as saved. A late repeat finds another there, and changes nothing.

**What stays.** The files of a result that expires between the two backups' ends may go. A restored pool expires that result too.

**Test.** In `HeldBackupStoriesTest`, `oneThatEndsWhileAnotherIsSyncedStandsForIt` failed before.

## A try at older backups (the rest of N4)

I let `BackupHold` also keep the listings of earlier saved backups, which takes one line:

```java
census.listings.reversed().stream().map(KeyListing::saved).distinct().limit(keep)
```

A test then took 30 nightly backups of a lane with a quota of 1 MiB, each with a new input of 400 kB.

| Backups kept | Whole at the end | In the store |
| --- | --- | --- |
| The last, as now | 1 | 0.4 MB |
| The last two | 2 | 0.8 MB |
| All | 30 | 12.0 MB, none of it charged |

With two, the expected failure passed, but eight cases of `BackupFilesTest` failed. In one of them the next backup no longer frees a full store. The third-last backup still lost its files. With all, a lane fills the store with no bound. So it was undone.

**Level 5 is no worse than 0.7.0.** Three real peers with a retention of 20 s, which stands for the day, saved a backup and then ran a task that had been held for 22 s. On 0.7.0 its input was gone 1 s after its end. On this release at level 5 it stayed for 18 s. A collected file stayed for 18 or 19 s on both. Each ran twice.

## The end of N4

A backup now [holds its files](../backups-hold-files.md), so the holds above are gone, and with them the tests of their listings. `test_backup_files.py` restores after the store is destroyed.
