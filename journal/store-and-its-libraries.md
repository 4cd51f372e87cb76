# Where the store and its libraries disagreed

A model read the sources of RocksDB and Netty beside ours, and a model tester made disks with few inodes. Each finding got a test before its fix.

## A reader beside a writer

A used store is opened read-only first, so that damage is seen untouched. It was then opened to write while that reader went on serving, which RocksDB's header calls undefined. A check in `Database` confirmed that both were open at every restart. We saw no wrong read, probably because the reader holds all its files open.

| Option | Outcome |
| --- | --- |
| Read through a secondary instance | Only reasoned about. It is the supported way, but replays a torn log by other code than the one our damage tests cover, and wants a folder of its own on a disk that may be full. |
| Read from hard links in another folder | Only reasoned about. No read would wait, but it needs inodes and a cleanup just when the disk is full. |
| **Close it first, and let reads wait** | Built. |

With 240,000 rows, about half of them only in the log, opening to read took 0.38 to 0.45 s and the step that opens to write 0.61 to 0.69 s, in three runs on three shared cores. At a start that now happens before the peer has duties. The protocol thread can wait for it only when a full disk has room again, or a failed store is reopened. A try that fails is followed by a rest of nine times its length, so a disk that stays too full cannot stall the peer every 2 s. Leaving a full disk also replays the log once, where it did so twice.

If the opening to write fails, the store is opened to read again. If that fails too, reads throw its error, as a closed RocksDB handle would crash the JVM.

On real peers, `all-disks-full`, `torn-logs` and a power cut on full disks passed. `full-disks-finish` failed in its one run, on 32 cores at a load of 50 to 80: two commands stood for 3.5 s as they began. That was 6 s before any disk was filled, on fresh stores that had not been reopened, so the changed code had not run. Its checks of the full disks held.

## A compaction that failed said nothing

The code assumed that the next write would fail too, but RocksDB treats a compaction without room as a soft error. On a tmpfs of 40 MiB the compaction failed, and the next write succeeded. The failure is now logged. There was a second fault behind it: the failed compaction counted as done, so a quiet store never tried again. RocksDB's own compactions still report only to `store/LOG`.

## The experimental option stays

`track_and_verify_wals` is marked experimental. We tried its stable twin, `track_and_verify_wals_in_manifest`, and `aTornIndexOfFilesNeverLeavesAGapInTheWrites` failed: the store opened with rows missing and no error. That twin keeps its notes in the file that was torn. The version of RocksDB is pinned, and the same test fails if a new one weakens the check.

## A slow download counted as idle

With the idle time cut to 2 s, a client that read a reply of 48 MiB steadily was cut off after 28 MiB. The suggested fix was Netty's `observeOutput`. Its source shows that this is not enough, as it fires the first idle event whatever the progress. So the period is now half of the idle time, and only a later event closes the connection.

## An empty disk counted as full

A free inode was worth 64 KiB against a margin of 1 GiB, so a disk with under 16,384 inodes was full from the start. ext4's `largefile4` gives 40 GB about 10,000.

A separate, small margin of inodes would do for the store, which has few files. But the watch on tasks' scratch space uses the same figure, and on a usual disk it needs its wide margin to stop a task that makes empty files in time. So an inode is now worth the disk's own size divided by its inodes, and no less than before, which leaves usual disks as they were. It is capped so that the store's margin is at least 256 inodes.
