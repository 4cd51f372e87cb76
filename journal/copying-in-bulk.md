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
