# A damaged store is an old disk that knows it

In 0.3.0 a peer erased its store at the first sign of damage, trusting that the other two had the data. An outside test cut one byte off each of three logs,
and lost all 1,001 tasks, although RocksDB could read everything but the last write.

| Option | For | Against |
| --- | --- | --- |
| Keep the files, and add an offline command that puts them back | Small | The operator must stop and visit every peer. One torn log still costs a full copy. |
| **Go on from the prefix, and let it vouch for nothing** | Sealing already outranks and patches old disks. The way out is the `allot recover` that exists. | The store must remember its loss across restarts. |

Only the second was built. The loss is remembered in the first row written after the tear. Writes are a prefix, so a store that has moved on has that row, and one that has not still finds the tear.
Without it, two restarts would have made three torn stores look sound, and acknowledged tasks would have gone with nobody asked.

Opening RocksDB to write drops all after a tear and deletes files that it does not know. So a store is now opened read-only first, which replays its log twice at each start.
The files of a torn one are kept as hard links, which take no room.

On three real peers, 1,001 tasks, SIGKILL, one byte off each log, and one more restart for good measure: every shard waited, `allot recover --all-shards --yes` brought back 1,000, they ran, and the ledger balanced.
The missing one was the torn write. One torn log of three healed in 0.7 s. 4,000 storms with torn logs and tight disks lost nothing; one found a peer that ticked before its first view.

## Suspicions, checked

| Suspected | Found |
| --- | --- |
| A quiet pool keeps all in a log that the scrub never reads | True. The compactor now turns it into a table from memory, within a minute for a small store. |
| The mapped sync mark faults on a full copy-on-write disk | Not tried, for want of one. It is a plain write now, which fails with an error. |
| An older RocksDB takes a newer table for damage | Not tried. The table format is pinned at that of 0.3.0, and nothing is erased any more. |
| Nobody suspected this | Cutting the manifest back past a flush lost that table's rows **with no error**, as the next log carried the sequence past the mark. `track_and_verify_wals` catches it. |

Starting the scrub beside the read-only opening was a mistake: it sometimes found that database closed, and checked nothing. A test caught it on a loaded machine.

## One bad shard

Any exception halted the peer, the shard moved, and the next owner halted too. Now the shard's log stops taking appends and the shard is loaded again in a new term, after a pause that doubles.
Nothing half done can reach a disk, since a batch is appended whole or not at all. Loading it again in the same term would be quicker, but claims are numbered by term.
The view carries only the exception's class, because every team reads `status`. The simulator still throws, unless a story says that it planted the error.

## Three damaged stores

These details held when the manual was shortened for 0.9.0.

- If the ends of their logs are torn, as when disks that only pretend to sync lose power together, start every peer and run `allot recover --all-shards`. Tasks that were accepted in the last moment are lost, and those that finished in it run again.
- If their tables are damaged, the shard can only start empty. If the cause can be undone, such as a failing controller, first stop each peer and move `damaged/1` back to `store`.
