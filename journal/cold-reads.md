# Reading a cold disk without holding up the loop

## The problem

A shard read its rows on the protocol thread, in about a hundred places. That is quick while they are in RocksDB's cache of 64 MB, or in the kernel's. A day's history is in neither, and then each read of an old job, and each new key whose filter block has left the cache, stops every lane on that peer for as long as the disk takes.

## The choices

| option | verdict |
| --- | --- |
| Make every read asynchronous | Only reasoned about. A shard's work is atomic because it runs in one turn, and every handler would have to be proved again. |
| Always read on other threads first | Only reasoned about. Every start would pay two more changes of thread, also in a small pool. |
| Take a row that misses for absent, and throw the result away | Only reasoned about. It finds all misses in one pass, but any cache that the code fills on the way would keep the false answer. |
| **Rehearse on the cache, and stop at a miss** | Built, as `ColdReads`. |

RocksDB can read from its cache alone. A rehearsal runs the reads in that way, and one that misses throws. Other threads read those rows, and the rehearsal is repeated. Work that only reads, such as a list or the feed, is its own rehearsal, so it costs nothing while all is in memory. Work that writes has a list of the rows that it names, and then runs as before. It takes the rows from the rehearsal, so no key is looked up twice.

No answer depends on those lists. A row that one leaves out is read as before, by waiting, and so is everything after 24 misses in a row. Submissions of one lane keep their order.

`ColdDiskStoriesTest` drops the simulated caches, and names every place where the loop then waits. It found three that reading had missed: the rows of charges, of waits and of the open period of usage. A quarter of the swarm's seeds miss at random.

## A mistake that reached the main line

`keyMayExist` answers with an empty value, and not with none, when it lacks a block. Shards of real stores were then quarantined, as they took that for a damaged row ("Take no row for empty whose index is not in memory" mends it). The simulator could not show it. The test on RocksDB had failed twice, and both times its setup was blamed, and it was not seen to pass before the change went in.

## What it gives

On the pool of [the next entry](a-day-of-history.md), with its tables dropped from the kernel's cache every 2 s, 900 tasks a second and reads of old jobs. These are single runs of 20 s.

| | Before | After |
| --- | --- | --- |
| Another lane's task, median and 99th percentile | 44 and 136 ms | 49 and 196 ms, while other work shared the cores |
| Read from the disk by the three protocol threads, over the whole call of `old-pool` | 13 of the peers' 14 MB | 14 of 34 MB |

So no gain was shown. This disk answers in well under a millisecond, and the cores were the limit. The later peers had also just restarted, and were sweeping their jobs. In 8 s of such load a protocol thread made one `pread` of a table, and in 5 s of expiry 32 of any file, with 17 calls of `readahead`. So the 14 MB are probably RocksDB's reading ahead for scans, which was not confirmed.

## On real stores with a tiny cache

The black box's pools are too small to leave the cache. So a tester built peers with a cache of 128 KB, tables of 256 KB, and a compaction after every four. `quick-restarts`, `jobs`, `after-in-faults`, `live-backup`, `priorities` and `expiry` each passed once on that build, in which the busiest peers read over a thousand times beside the loop. A reading of the rehearsed code found no change of state that a miss could cut short.

## What still waits

- A new owner reads its shard's journal, and the first page of each queue. Later pages are read ahead.
- A parked queue that comes back, and the rows of a job's followers and watched items.
- The small scans for old usage, waits, charges and audit records, each about once a minute.
- The absent rows that a new job's index and a shard's mail look for, and pages of a job's counts in many lanes.
- Replication's own reads.
