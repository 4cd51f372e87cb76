# Copying in bulk

[Absent peers](absent-peers.md) left two slow paths. An empty peer was filled at 175,000 tasks a second, against a target of 560,000. A patch went at 8 MB a second, and was read on its source's protocol thread.

## The limit

A waiting task is two rows of 104 bytes. So the target is 1.1 million rows, or 117 MB, a second, which is a whole link of 1 Gbit/s.

A small program took the 4 million rows of a real store through each step, with the peer's own RocksDB settings. These are CPU times from one run on a busy machine.

| Step | ns a row | Bytes written for a row |
| --- | --- | --- |
| A scan that fills the block cache | 730 | |
| A scan that does not, run second | 510 | |
| Inserting with RocksDB's log, and then flushing | 730 + 610 | 150, and 104 more in the redo log |
| The same without that log | 500 + 560 | 42 |
| Building table files of 8 MB, and what RocksDB then did in the background | 700 + 1,650 | 106 |

Sources read side by side, but one thread of the receiver inserts. That limits a fill to 685,000 tasks a second if it never waits for the disk, and it does wait for the redo log.

## Table files lost

The program ingested each file after 200 scattered writes, as a new replica takes live batches while it is filled. A file then always overlaps the memtable, so RocksDB first flushes that, and puts the file in level 0. Every ingestion held up writes for 2 to 26 ms, and 48 files were still in level 0 three seconds after the last. Only the background figure for tables includes compactions, so the CPU times do not show that tables cost more. They show that tables do not skip compaction, which was the hope.

They would take the inserts off the sync thread. But live commits would stall some 15 times a second at the target's rate, an ingested file overrides newer rows, and it moves the sequence number on which the redo log rests. So they were not built into the peer. They would pay if a newcomer took a shard's files before its first batch, which is another protocol.

## What was built

- **Packed rows.** A piece is one string of bytes, with each key's prefix shared with the key before. The codec no longer sees its rows.
- **Snapshots pass the block cache,** which keeps the rows of live work.
- **A long patch is read beside the loop.** It needs no snapshot. A row that changes during the reading is in a later batch, so the loop reads those batches' rows again before it sends the page. The last page is thus exact, and in order with the batches. Reading only beside the loop would never catch up with a busy owner.
- **Six shards are patched at a time** while under 32 MiB is held, and a turn passes on at once, where it waited for a tick of 50 ms.

History still goes through both logs. RocksDB's cannot be left out, as the redo log is overwritten after 8 MiB, and a lap would then have to wait for a flush.

## Measured

Four stable peers and a worker shared four cores of a busy machine, in JVMs without the trained cache. One was emptied, with 2 million tasks waiting. The other lane sent 20 tasks a second, or 50 in the first run.

| Build | Seconds | Tasks a second | Other lane's p99 to a result, in ms: quiet; filling |
| --- | --- | --- | --- |
| Before | 44 | 45,000 | 131; 1,008 |
| Before, again, with 7% more rows | Stopped unfinished after about 22 | | 48; not read |
| Packed rows, past the cache | 11.4 | 175,000 | 27; 99 |

The machine's other load differed between the runs, and an earlier run of the build before reached 175,000 too. So these do not show how much the two changes gain, and they were not timed apart. **Both targets are missed here:** the rate, and a p99 within twice the quiet one. No run has had a core for each thread.

In the last run the four cores were 84% busy. Of 38 CPU seconds, the JVMs' compilers took 14.5, the protocol threads 11.1, of which about 5 is what they take when quiet, the receiver's sync thread 4.0, and the sources' reads 3.6. The sync thread's 1 µs a row would allow 500,000 tasks a second. The planner's first rounds, up to eight shards, took 3.9 s, a third of the time.

The patch's rate was not measured. At 3,000 tasks a second the four cores were saturated before the peer returned, and it was whole 28 s after its first seat, from about 20 s away.

Six peers in three zones then kept 300,000 tasks and ran 550 a second, on the same cores beside other tests. That build still patched two shards at a time. The measure is all that the others sent beyond their usual rate, so it includes the absent peer's own work, which had moved to them.

| Absence | Sent while away | Sent in all | Others' tables, before and after |
| --- | --- | --- | --- |
| A pause of 5 s | 10 MB | 32 MB | 44 and 40 MB |
| A kill, and 60 s | 26 MB | 116 MB | 40 and 54 MB |
| A kill, and 300 s | 178 MB | 425 MB | 54 and 53 MB |

The views came to rest 35, 54 and 81 s after the returns. After both kills the peer was suspected 3 s after its admission, and then relieved for stalling. We did not separate a cold JVM on full cores from the writing of its patches, which go to the store as one write of up to 48 MiB.

## Replication in detail

These details held when the manual was shortened for 0.9.0.

History comes in pieces of 128 KiB, which the source reads from a snapshot beside its loop. The receiver leaves out the rows that later batches have touched. A peer has up to eight pieces under way, and fewer when one takes over 20 ms to arrive and be synced.
