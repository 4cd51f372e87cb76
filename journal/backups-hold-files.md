# A backup holds its files

## The problem

A backup of 0.8.0 held only the shards. The pool kept the files of two backups in its own store, by listings, a count of spared bytes and notes in the configuration. That took about 500 lines, needed [two rounds of mends](bugs/backup-outlives-its-inputs.md), and still lost the files of every older backup, and of all if the store was lost. `BackupFilesTest` showed the first as an expected failure.

Now a backup copies what its rows name. The options below were weighed by reading, and only the chosen ones were built.

## Who finds the names

| Option | Verdict |
| --- | --- |
| Copy the whole store | It needs no decoding, but cannot tell that an object is missing, and copies a day of garbage. |
| List the tasks through the API | That list is not the snapshot, so a task that ends between the two loses its inputs. |
| The shard's owner decodes each page | It has whole rows, but would decode 256 KiB at a time on the protocol thread, and an owner of 0.8.0 cannot. |
| **The serving peer decodes each page** | Chosen. It runs beside the protocol, and works in a pool that is half upgraded. A row of over 4 MiB spans pages, so that peer remembers its start. Any other answers 410, which clients already handle. |

## Keeping objects until they are copied

A busy pool always has results that are about to expire, and their objects are old. So any backup that overlapped a sweep could miss one.

| Option | Verdict |
| --- | --- |
| A day's grace after each object's last use | The sweeper would have to remember what it marked, which is the listing again. Every lane would pay for a day more of files. |
| Copy each page's objects at once | The snapshot is older than its page, so this only narrows the race. |
| **A lease in the store** | Chosen. A sweep looks once, after it has marked, so it needs no long gap between backups. A killed client holds expiry up for two minutes. |

The lease is only for liveness. A full store refuses it and a sweeper of 0.8.0 ignores it, and then a backup may fail, but is never short in silence. Backups that overlap without end would stop expiry.

## What a missing object means

Failing for everything would let one task that failed for a lost input stop all backups for a retention. So a backup fails only for what the pool has said is stored and still needs. Output that only a peer had is read from that peer, and reported if it is gone.

## The folder

Objects are named by content, so lanes and backups share them. Each backup reads and checks those that it reuses, as one damaged object would otherwise spoil every later backup. Nothing is pruned: a backup that was moved away and back would lose its files.

## The store of a restored pool

A restore takes an empty store. It also adds to the original's, so that the manual's hand-over is enough. With no store, or a third pool's, it goes on and says so. Refusing would have broken trying out a backup, and such a pool starts no task that needs files.

## Backups of 0.8.0

`OldBackupHold` reads the listings that 0.8.0 left. An operator often upgrades just after a backup, before the sweep that lists it, so it lists the whole lane if there is none. A marker in the store could end the hold, but a store that is full of held files would refuse it. So the configuration does.

A client of 0.8.0, or a program that saves pages as it described, counts on the pool to hold files for it. Keeping that hold meant keeping all of the old design. At first such a backup succeeded with no files, in silence. Now a pool with a store refuses a page unless the caller says whether it wants files. We weighed refusing only the confirmation, which would leave the caller its rows, but a backup to a pipe sends none.

## Checks

`test_backup_files.py` restores from both clients' backups after the disks and the store are destroyed. `BackupFilesTest` has the lease and the old hold, and `SweepModelTest` draws expiry and backups between a sweep's steps.

On three real peers with a retention of 10 s, under about 20 tasks a second that each collected a file and printed 12 KB, seven backups in a row with a folder store and five with a mock of S3 all succeeded. A piped one then gave a waiting follower its files in an empty store. A pool of 0.8.0 kept its backup's input through a roll, and freed it after the first new backup.

## A backup without some files

These details held when the manual was shortened for 0.9.0.

The command fails, and leaves no backup, if a shard or the store stays out of reach for its `--patience`. It also fails if the store has lost an object, and names it. If that cannot be mended, `--skip-lost` saves the rest. `--without-files` leaves out files and long output, and needs no store. Such a backup relies on the pool's store, which keeps a task's inputs for only a day after it ends.

## Snapshots and restores in detail

These details held when the manual was shortened for 0.9.0.

The peer that serves a page decodes it beside the protocol, and names the objects of its tasks, results and `KeptResults`. A set names its pieces, and a pin its sets, which are as much needed as it is. A set that is missing may have a stand-in. A row of over 4 MiB spans pages, so the peer remembers its start, and any other peer answers the next cursor with 410.
