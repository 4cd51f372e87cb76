# A log that is overwritten in place

**Problem.** Every start waits for synced writes. RocksDB appends to its log, so each sync also changes the file's size, and on most file systems that waits for their journal.
[On busy machines](slow-machines.md) an append took 3.4 ms where an overwrite took 0.7. The sync thread also put the rows into RocksDB's memtable before it synced.

## The floor

400 small writes of each kind, taken in turn, on one virtual disk while other work kept the cores busy. Median, p90 and p99 in ms:

| | ext4 with no journal | ext4 with a journal, on a loop device |
| --- | --- | --- |
| Append and `fdatasync` | 0.78, 1.39, 2.9 | 5.09, 9.66, 14.8 |
| Overwrite and `fdatasync` | 0.75, 1.16, 3.7 | 1.76, 5.28, 8.9 |
| **Overwrite with `O_DSYNC`** | 0.76, 1.41, 3.4 | 1.60, 5.51, 9.5 |
| The same with `O_DIRECT` | 0.66, 1.19, 3.1 | 1.40, 4.36, 9.2 |

So [the earlier verdict](write-path.md), that overwriting gains nothing, was true only without a journal. `O_DIRECT` is a little quicker, but some file systems refuse it, so it would need a second path.

## Options

| Option | Verdict |
| --- | --- |
| RocksDB's recycled logs | [Timed earlier](store-on-rocksdb.md), and not again. A log is reused only after a flush, and is only as long as it was last time, so a young or quiet peer still appends. The memtable would still come before the sync. |
| Padding RocksDB's log with zeros from outside | Only reasoned. It should fail RocksDB's check of each log's size, which is what finds a torn manifest. |
| One ring for this and for [the reserve](full-disk.md) | Not built. The reserve must keep its blocks and the format of 0.4.0, and syncs twice for a write. The redo log may be deleted and made again, which is what keeps it simple. |
| Turning RocksDB's log off | Not built. The redo log would have to hold all four memtables, up to 192 MiB, and each lap would force a table. |
| **A file of 8 MiB, with RocksDB's log unsynced behind it** (de9be008) | Chosen. When the file is full, RocksDB is synced once and the next lap begins. A write that fits no lap goes to RocksDB and is synced there. |

A record carries RocksDB's own sequence number, so no checkpoint is stored. At a start the whole lap is repeated if the database stands within it, and ignored if the database is past it.
The sync mark still tells a harmed log from a crash. The records are in the form of RocksDB's write batch, so one encoding serves both, and one native call replaces a call for each row.

## What it gained

e55c3c73 and 77ac186e in turn, on an otherwise idle machine with 32 cores. The runs were cut to windows of 16, 12 and 7 s, so peers were cold.
Both builds held the optimising compiler back, which bfcecb23 undid, so compare these figures only with each other. The host stalled the first pair.

| | before | after |
| --- | --- | --- |
| `main-job`, no journal: median start wait, ms | 7.8, 6.8, 6.6 | 7.0, 5.9, 6.6 |
| Its p99 | 14.3, 12.3, 11.3 | 12.4, 10.2, 12.1 |
| `main-job`, all 32 peers on one journal: median | 11.5, 8.8, 9.7 | 8.0, 7.1, 7.3 |
| Its p99 | 21.3, 16.9, 18.7 | 22.4, 16.4, 13.8 |
| `short-tasks`: thousands a second | 55.7, 72.8, 74.3 | 76.5, 79.4, 81.9 |
| CPU a task, ms | 0.213, 0.174, 0.175 | 0.173, 0.169, 0.163 |

With a journal the median fell by 2.4 ms, where 3.5 had been reckoned. **The p99 did not clearly move**, with a journal or without, and the target of 7 ms is missed. Writing every byte twice did not cost throughput here.
It would on a disk that is short of bandwidth, which was not tried.

## What went wrong on the way

- **Repeating a lap hid a tear.** It raises the sequence number, past the mark. A store that was salvaged and then restarted looked sound before it had written down its loss. An old test caught that.
  A torn store now repeats its lap only together with its first new write.
- **A full disk drops unsynced writes**, as RocksDB is then opened again. The lap is therefore read back into memory at that moment.
- **A quiet peer would have kept deleted rows for ever**, in the part of the file that no lap reaches. The file is made again every 30 minutes.
- We feared that a power cut between two of RocksDB's logs, the older unsynced, would read as damage. A test shows that it does not.

## What is left of a task's CPU

Five peers of bfcecb23 under `short-tasks`, on a shared machine: inserting rows 9.5%, compaction 9%, looking up new keys 7%, writing tables 4%, and the redo log 3%. The codec took 13%, and the optimising compiler 17%.
No function has over 4%. All of storage is a third, so no change to it alone reaches 0.06 ms a task. Nothing more was tried.
The next step would be to hold a lap's rows back from RocksDB, so that those which are overwritten or deleted within it never get there.

## Power loss

Four peers on four machines, with journalled disks, all lost their power three times while eight clients submitted. All 27,275 accepted tasks were there afterwards, no store reported damage, and the ledger balanced.
Those disks never write half a block, so torn records are tried only by `RedoLogTest` and by the black box's `torn-logs`.

## 0.5.0 beside 0.4.0

3b71660 and 253aa842 in turn, on an otherwise idle machine with 32 cores and no journal. `main-job` was cut to 36 s and `short-tasks` to 20 s, with windows of 16 and 8 s. No run had a violation.

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| `main-job`: median start wait, ms | 5.6, 5.5, 4.7 | 4.6, 4.6, 4.0 |
| Its p99 | 14.1, 12.9, 12.3 | 11.6, 11.2, 10.0 |
| Its worst share error | 2.7, 4.1, 5.8% | 10.1, 11.5, 12.2% |
| `short-tasks`: thousands a second | 122.7, 121.6, 123.0 | 108.2, 106.1, 107.3 |
| CPU a task, ms | 0.117, 0.111, 0.112 | 0.142, 0.142, 0.145 |
| Its worst share error | 6.0, 5.4, 9.6% | 12.1, 8.9, 9.5% |

Starts are quicker, but **short tasks are 13% slower and cost 27% more CPU**. [The fourth copy](four-disks.md) alone cost about a fifth more CPU when it was timed, so it is the likely cause of most of that.
Shares over so short a window are further off than in 0.4.0. They were already so at c03224a8, before the redo log and the fourth copy; the cause was not looked for. The promise is for ten minutes, which these runs do not test.
