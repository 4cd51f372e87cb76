# The write path: CPU for a task, and the stages of a start

Real processes, on 18 cores of a machine whose other 14 were busy. Each figure is from one run unless it says otherwise.
[The measurements of 0.4.0](measurements-0.4.0.md) have the alternating comparisons.

## Problem

`short-tasks.json` ran at about 100,000 tasks a second and 0.1 ms of CPU each, right on both targets, with every protocol thread full.
A profile was flat: RocksDB 31%, the codec 21%, the collector 5%, and no method of ours above 1.5%.

## What was tried

| | Tasks a second | CPU a task | |
| --- | --- | --- | --- |
| Before (e4617b5) | 105,100 | 0.097 ms | |
| **The sync thread inserts the rows** (2f1fafb) | 122,900, 124,300 | 0.096, 0.095 ms | The same work, off the loop. Reads look first at what it has not taken yet. |
| Over a window of 20 s: a batch in every turn | 117,000 | 0.102 ms | |
| **At most two batches of a shard uncommitted** | 134,200 | 0.084 ms | |
| At most one | 121,700 | 0.091 ms | A round trip is then spent waiting. |
| Over 140 s, **with old rows kept and not read or encoded again** (fb32e8f) | 139,500 | 0.088 ms | Compaction is in it, which a short window mostly misses. |
| The same with universal compaction | 137,600 | 0.090 ms | 42 s of compaction on one peer, against 38. |

The losers were a constant and three RocksDB options, and were not committed.

We had assumed that a full loop batches by itself, since its turns grow longer. It did, but a peer owns 8 shards and hears from 7 others, so a batch still held only about 7 tasks,
and a quarter of the CPU went to what each batch costs: a journal row, a footprint, a block of results, four messages and their packets.
A limit on uncommitted batches needs no timer and no tuning for load. A shard of the main job makes some 20 batches a second, each committed in 2 ms, so it almost never meets the limit.

## What did not help

- **A log of our own, in a file filled with zeros beforehand.** We expected an append's change of size to make syncs slow. With 32 writers of 60 small syncs a second, the median was 0.34 ms
  for appends, and 0.33 ms for overwrites or for direct I/O. On a saturated machine the p99 was 4.8 to 5.5 ms against 4.1 to 4.3. This file system has no journal; one that has may differ.
- **Jackson's Blackbird and Afterburner.** Encoding and decoding a task's three main messages took 2.7 and 6.0 µs plain, 2.5 and 4.6 with Blackbird, and 2.0 and 5.7 with Afterburner.
  With five tasks to a message there was no difference, and both made the first use slower by 0.1 s. A generated codec might halve the codec's fifth, but would be plumbing of our own.
- **Fewer rows**, by storing tasks in blocks and finding results through a sparse index, was only reasoned about. It would take a task from 3.4 rows to about 1.9, and perhaps a sixth off its CPU,
  for a new data format and requests that stay on disk after they finish. It is the next thing to try for the aim of 0.05 ms, and would not reach it alone.

## Where a start's time goes

We put time stamps at each stage of the main job's watched tasks. Medians and p99 in ms, over 45 s:

| Stage | e4617b5 | 996cb59 and trained caches |
| --- | --- | --- |
| The client's timer | 0.20, 1.0 | 0.13, 0.3 |
| HTTP, until the body is parsed | 1.15, 2.9 | 0.83, 1.3 |
| To the protocol thread | 0.16, 0.9 | 0.11, 0.4 |
| To the shard's owner | 0.54, 1.8 | 0.39, 0.9 |
| Admit and claim | 0.29, 1.0 | 0.19, 0.6 |
| **One write on three disks** | 1.87, 6.7 | 1.19, 3.3 |
| To the worker, and start | 0.37, 1.4 | 0.27, 0.7 |
| All | 4.8, 10.0 | 3.2, 5.8 |

No task waited for a slot. The tail is the write's: two in three of the slowest 2% overlapped a sync of over 2.5 ms somewhere, against 4% of all tasks.

**Wrong guess: that the rest is uncompiled code.** Compiling everything early with C1 halved the HTTP stage and left the CPU for a task where it was. A peer wakes 400 times a second and runs for 0.2 ms,
with 31 other JVMs having used the caches in between. Threads waited only 14 µs for a core. So each hop costs what it costs to touch its code again, and only fewer wake-ups and fewer hops help.

## While a peer is killed every 10 s

| | p99 start wait | Starts that waited over 15 ms at their worker, of about 2,600 |
| --- | --- | --- |
| Before | 20.3 ms | 14 |
| Links to owners kept open (05b7e80) | 16.0 ms | 14 |
| A newcomer's slots kept from lanes under their share (7c0d4f2) | 16.3 ms | 0 |

Most slow starts came not after the kill but after the return, five seconds later. On a full pool the returning peer has the only free slots, so they became everyone's spares, and its first second is all handshakes and cold code.
We first blamed the handshakes alone. Opening the links early did not cure it, though it is needed anyway, since load reports no longer keep them open. Now lanes with a backlog take a newcomer's slots first, for 3 s.
What is left is the failover itself, and writes to the newcomer as a cold replica.

## Two hosts

On an idle machine of one kind the main job's p99 was 4 ms, and on another, with the same cores and kernel, 11 ms. There every stage had a tail of about 2 ms, even the idle HTTP thread's.
On that second machine, three runs of 45 s each:

| | p99 start wait, ms | median |
| --- | --- | --- |
| **As it comes** | 11.0, 10.8, 10.3 | 5.0 |
| Compiling after a tenth of the calls | 10.8, 11.6, 10.6 | 4.5 |
| Huge pages | 11.2, 11.4, 10.3 | 5.3 |
| C1 only, and early | 9.1, 8.8, 10.4 | 5.1 |

C1 alone would meet the target in two runs of three, and cost a busy peer 37% of its throughput. Huge pages took 9% off the median on the first machine, for 18 MB a peer. Neither is used.

We guessed that woken threads queued behind the optimising compiler. Longer time slices for the compiler, and shorter ones for our threads, gained nothing on the first machine (4.6 and 4.5 ms against 4.1), where no thread
waited for a core at all. They were not tried on the second, whose cores waited 12 to 41 s a round for the host's. The likelier cause is there.

The saving in CPU for a task did not carry over to the second machine either: 0.118 ms against the first working commit's 0.111, run in turn, though throughput rose by 13%. Other changes lie between those commits,
and we did not separate them. Waking the sync thread for every turn may cost more where waking is dear.

## Replication in detail

These details held when the manual was shortened for 0.9.0.

Two batches may be in flight at once, and further work gathers in the next. With each batch, a replica stores an **undo record**: the keys that the batch touched, and their old values. It keeps them until every replica has the batch, and recent ones for up to 10 minutes. A replica that has missed batches is patched from them while the others go on. A busy shard waits for a replica that is 128 KiB behind, unless that has been silent for 0.5 s. An owner reads a long patch beside its loop. A peer gathers those for up to six shards at a time, or for two once it holds 32 MiB. Once 128 MiB wait for its disk, it takes no more batches and is patched later, and the shards that it owns take no new work. To make a read linearizable, the owner sends an empty batch, which confirms that it is still the owner.
