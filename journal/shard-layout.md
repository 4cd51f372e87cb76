# What a shard writes

## Problem

Ten million tasks may wait, a failover must not read them, and at 100,000 tasks a second every row is written on three disks.

## Decision

Replicas copy opaque rows, and know nothing of tasks. The owner keeps what is bounded by slots (queue heads, claims, counters) in memory, and journals it as one row for each batch.

| Option | Rows for each task | |
| --- | --- | --- |
| A row for each fact: key, queue entry, claim, result, feed entry, and their deletions | 7 or more | Not built. |
| Every replica applies a logical log | About 2 | Not built: three times the decoding, and replicas that can disagree. |
| **Key, task, and the task's row overwritten by a pointer; claims and results in one row a batch** | 3 | Chosen. |

A task's id is its place in its queue, so there is no index by id. A journal record lists new values, not events, so a snapshot has the same shape and recovery is one loop; counters recover by the ledger's own merge.
A snapshot starts over at the first row, which avoids deletions. Top-ups would be 32,000 writes every few seconds; instead a lane has one cumulative meter, and a claim remembers where the meter stood.

## The feed was the first bottleneck

`short-tasks.json` on 8 real peers ran at 40,000 tasks a second with the protocol threads half idle. The machine was shared (load about 40), and these are single runs.

A page took at most 16 KiB from a shard, about 110 results, and the busiest shards make 3,000 a second. The load keeps a fixed number of tasks unfinished, so it starved itself.
Each of its six followers also decoded every result of its shards, to throw most away. And a sixth of all CPU went to RocksDB's background threads, since each new table spans every shard.

| | Tasks a second | CPU a task |
| --- | --- | --- |
| Before (f34af2b) | 40,000 | 0.178 ms |
| Results stored by lane and filtered unread at the owner; larger pages; newest blocks from memory; rarer compaction (d1d6ff1); and a young generation that grows ([jvm-flags](jvm-flags.md)) | 70,900 | 0.118 ms |

These went in together, so their separate parts are known only from the profiles: the collector fell from 15% of CPU to 5%, and RocksDB's background from 16% to 4%.

## Encoding

Messages and rows are Java records, which Jackson writes as CBOR arrays. Protobuf would be faster, at the price of a second definition of every record and builders all through the protocol code; it was not tried. The codec is about a fifth of a busy peer's CPU.

The simulator passes messages by reference, so the first real pool was the first to decode some of them, and two kinds of record did not read back. Every message now goes through the codec in a test, and in some of the swarm's seeds.
