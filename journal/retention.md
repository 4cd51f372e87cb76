# Living past the retention

No real pool had ever expired a result, as retention was fixed at 7 days. It is now a setting, and these changes came from reading what day 7 would do:

| Problem | Change |
| --- | --- |
| Expiry read two cold rows for each task on the protocol thread | They are fetched on another thread. Deleting without the old values would need no reads, but an abandoned batch could then not be undone. |
| It took 256 KiB a tick, so a faster shard grew for ever | Each byte recorded earns two of expiry, in steps of 128 KiB that follow each other's commits. |
| Filters and indexes grew outside the cache | They are partitioned, and share a cache of 64 MiB. |
| A quiet store kept deleted rows, in tables and in footprints | Footprints go after 10 minutes. A changed store is rewritten after 2 s of rest for each MiB. |

## The soak

Three peers of 1,600 slots on one machine of 32 cores, `retention: 20s`. One client sent jobs of 300,000 sleeps of 50 ms as fast as it could, and a second lane sent one task at a time.
Other work shared the machine, with a load of 24 to 124, and rate and wait follow that load. Disk is one peer's store, with 85 MiB of reserve and preallocated log. Memory is the largest peer's.

| Minute | Tasks a second | Disk, MiB | Resident, MiB | Start wait p50, p99, ms | Load | Resident before the last change (d1649d8) |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 23,360 | 89-172 | 492 | 8, 80 | 24 | 484 |
| 2 | 24,300 | 127-268 | 546 | 11, 85 | 28 | 569 |
| 3 | 25,868 | 131-268 | 576 | 9, 80 | 36 | 648 |
| 4 | 27,494 | 144-276 | 613 | 4, 53 | 25 | 720 |
| 5 | 28,795 | 145-278 | 631 | 7, 70 | 28 | 795 |
| 6 | 18,877 | 141-276 | 632 | 11, 103 | 60 | 830 |
| 7 | 15,517 | 144-274 | 632 | 16, 151 | 101 | 852 |
| 8 | 20,430 | 134-278 | 646 | 13, 136 | 93 | 882 |
| 9 | 19,174 | 135-258 | 646 | 9, 92 | 84 | 932, and 1,163 at minute 12 |

That is 27 periods and 12 million tasks, with the ledger conserved.

In the first run disk and wait were flat, and memory was not. We suspected RocksDB. It was the old generation: 730 MiB, of which 12 were alive once the pool was idle.
The parallel collector grows to its limit before it collects. `HeapTrimmer` (3506ea6) now asks for a collection when the heap is 256 MiB past twice what was alive.

Not measured: a store that is larger than memory, where the fetches and the partitioned filters go to the disk.

## What results take, and when they go

These details held when the manual was shortened for 0.9.0.

1. Allow 200 bytes for each job, and for each task that is waiting or whose result is still kept. Add whatever differs from task to task: scripts, input, and up to 4 KiB of each output stream. Results that did not succeed also repeat their common script and variables: 200 bytes each if those are 10 KB, but 20 KB each if they are 100 KB.

A change also applies to results that are already stored, and a file without the line leaves the setting alone. Waiting tasks never expire, and charges are kept for a year. With 1,000 lanes, those take between 50 MB and 1 GB before replication. Time counts only while a shard is being served, so a stopped pool or a wrong clock expires nothing. An outage or a pause uses up at most a twentieth of the retention, and never more than a minute.

Once a task has expired, its key is accepted again, and it cannot be rerun. Its job counts it until all the job's tasks have expired. An expired result leaves the API within about 30 s, but can take up to a day to leave the files. If millions expire at once, they go at the pace that the peers can spare.
