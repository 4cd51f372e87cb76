# The store: RocksDB beside the loop

Figures are from throwaway programs with the real `RocksStore`, on ext4 on a virtual disk that other jobs were also using.
Medians are usable; tails were not.

## A cut log looks like a crash

RocksDB can either refuse any damaged log tail, which an ordinary crash leaves too, or silently drop everything from the
first bad record on. Neither tells "the last unsynced write was torn" from "synced writes are gone".

So after each sync the store puts the last sequence number into an eight-byte mapped file. That needs no sync of its own:
it is written after the fact, so any value that reaches the disk is a true lower bound. A store that opens below its mark
is damaged. Tests cut, zero, hole and delete the log, a table and the manifest, and all twelve are reported. Twelve
SIGKILLs of a process writing 40 kB batches lost no synced write and raised no false alarm. Power loss was not tried.

The mark cannot see a whole folder put back from an older copy. The protocol has to, and does not trust a restarted disk.

## Inserts were a sixth of the busy loop

`perf` on one of four peers that together finished 19,000 tasks a second put a quarter of the protocol thread in
`Store.write`, and most of that in the memtable's skip-list search. Keys arrive nearly in order within a shard's queue, but
queues interleave, so RocksDB's one remembered position is always wrong.

| 300 rows over 384 interleaved queues, median of two runs each | write | sync |
| --- | --- | --- |
| Plain | 1,065 and 888 µs | 1,542 and 727 µs |
| **A position for each 7-byte prefix** | 429 and 417 µs | 1,118 and 823 µs |
| The same, with recycled log files | 375 and 415 µs | 618 and 729 µs |

The hints are kept. Those keys were perfectly ordered within a queue, so real rows, with users' keys among them, gain less.

Recycling was expected to halve a small sync, which then changes no file size. It gave 309 and 411 µs against 507 and 373,
which is inside the noise, and it starts only once a first memtable has been flushed, which a quiet peer takes long to
reach. It is off. On a quiet disk an overwrite was no quicker than an append ([the write path](write-path.md)), which is also why inserts later left the loop.

## When to load the library

| | resident | stall of the loop at first use |
| --- | --- | --- |
| Loaded at every start (commit dec6f3d) | 11 MiB more on every peer | 42 ms, to open |
| **Loaded with the first store** | | about 80 ms |

Nineteen peers in twenty of a large pool never hold a replica, and a peer that opens its first store has no shard yet that
the stall could hold up. A store that is already on disk is opened before the protocol starts.

The build unpacks the library next to the jars. Unpacking it at run time made loading take 163 ms instead of 40, gives each
process a copy of its own, and by default leaks that copy at every SIGKILL.

## Damage in rows that nobody reads

The black-box checker zeroed a third of a stopped peer's table. The peer came back, counted as a whole copy, and noticed only when two others were destroyed and it had to be the source.
A replica reads almost nothing, so checksums on reading protect answers but not the count of copies. Now a thread reads every table at each start and once a day, at a tenth of the disk's time.
It opens each file by itself, because RocksDB's check of a whole database cannot be interrupted, and closing the store would have had to wait for it.
