# A reserve that cannot be taken

In 0.3.0 one job that filled a disk stopped every shard, and could not be cancelled: a cancel is a write, and so is the view that would have moved the shards.

| Option | Verdict |
| --- | --- |
| A ballast file, deleted when the disk fills | Not built. Whatever filled the disk is still writing, and gets the freed blocks first. |
| RocksDB's own preallocated log | It is why 0.3.0 took some 60 MB more before it stopped. It ends at the next memtable, and does not survive a restart. |
| **A log of our own, in blocks that are taken beforehand and overwritten** | Chosen. RocksDB stays open for reading, and the writes stay in memory above it. |

That needed scans that see unapplied writes. They had waited for the sync thread instead, which also let a write stall block heartbeats, so one change mended both.
State files take turns between two padded files for the same reason.

On three 300 MiB ext4 disks, with a loop refilling each every 2 ms, lanes were changed, all peers were killed and restarted, and a job of 5,000 was cancelled in 1.0 s. It was still cancelled after another kill.

## A store that fills its own disk

This was harder. The test: 400 MiB disks, tasks of 2 KiB that do not compress, sent until refused; then cancel them all and set the retention to 10 s.

| Commit | What happened | Why |
| --- | --- | --- |
| d1649d8 | Stuck on the reserve with 45 MiB free | Opening RocksDB takes a 48 MiB table. Its sizes now scale with a small disk. |
| f5a9cc6 | Stuck with 9 MiB free | A deletion first copies the old row into a footprint, so a burst of expiry took the room that its compaction needed. |
| 7c3f0eb | Cancelled 124,892 of 146,479 in 3.5 minutes, in waves, and was then stuck with 1 MiB free | Expiry is paced on a tight disk, but the cancel outran it, and some compactions were larger than the 58 MiB that was free. |

**This is not solved.** The pool still answered reads, but an operator has to add space. Next: pace a large cancel by what expiry frees, and compact one shard's range at a time.

We had assumed that a cancel is small. A cancelled task keeps its request, for reruns, and its footprint has it too. Cancelling 200,000 small tasks used half the reserve on the first 73,600.
So on a full disk a large job's running tasks stop at once, and the rest are recorded as room comes. Recording a job's cancel in one row would be better, but each task needs its own result.
