# A file store for tasks' code and data

## The problem

allot ran only what was already on every machine. In a trial of 0.6.0, a 6 MB input was refused, a script could not import its neighbour, and results came back only as printed text. Rented machines share no disk with their users.

All figures below are from three cores of a virtual machine whose load was 70 to 150 on 32 cores. The store, three peers and the client shared those three. Touching fresh memory there was slow and uneven: `dd` once took 15 s to copy a gibibyte.

## Pieces in place of streams

A file is cut into pieces of 4 MiB, each named by its SHA-256. The alternative was one object for each file, with streamed bodies and S3's multipart upload. It was not built, as pieces gave all of these with no further code: the HTTP server's memory accounts, the clients' failover, resuming, parallel hashing, and sending only the changed end of a file. The cost is a list that grows with the data, which limits a set to 512 GiB, and a second pass over a file that must be hashed before it is sent.

## The S3 library

| Library | Jars | |
| --- | --- | --- |
| MinIO 9.0.4 | about 6 MB beyond what allot has | It brings Kotlin, OkHttp and native Snappy. |
| aws-lightweight-client 0.1.24 | 88 KB | Listing and paging would be our own XML code. |
| AWS SDK 2.61 with its URL client | about 9 MB | Chosen. It is the best kept, and is loaded only by peers that have a bucket. |

Only sizes were compared. The SDK gets its endpoint, region, credentials and an empty profile explicitly, so it has nothing to look for.

## Giving each task its own copy

Hard links would let one task's write reach the next. A copy grows with the folder. So a root peer mounts an overlay, with the new mount calls, because the cell cannot see the cache by any path. It is `volatile`, as an unmount otherwise syncs the disk. Up to four small entries are copied instead.

These are milliseconds, each the median of 200, with the kinds taking turns:

| Cached files | From submit to start | From submit to result |
| --- | --- | --- |
| None | 14.4, 11.9 | 19.1, 21.1, 19.4 |
| 1 | 15.7, 13.4 | 21.1, 22.6, 21.2 |
| 100 | 16.6, 13.5 | 24.8, 27.3, 25.2 |
| 10,000, of 100 MB | 17.6, 13.4 | 24.1, 27.4, 25.0 |

So a start takes 1.3 to 3.2 ms longer, against a target of 5. With unmounting, the result comes up to 6.3 ms later. Peers that are not root copy, which was not timed.

## A gibibyte

| Seconds, three runs | allot | rclone, with no checksums |
| --- | --- | --- |
| To SeaweedFS | 11.3, 9.2, 10.5 | 12.4, 9.0, 7.4 |
| From it, by `job get` | 3.7, 3.8, 4.8 | 0.8, 0.9, 1.1 |
| From it to a peer, which then hashes it again to collect it | 5.5, 8.8, 4.3 | |

Sending meets the target of half the store's speed. **Fetching misses it**, at about a quarter. It is bound by the three cores: of their time, the peer's reading and hashing took 18%, its HTTP thread 8%, the client's threads 24%, compilers 7% and the store 18%. Each byte crosses two connections and is hashed twice. Compiling the hash in the foreground, and a larger young generation, gave 3.3 to 4.3 s against 3.9 to 4.1 s, which is no clear gain. Signed URLs would save a hop, but clients would then have to reach the store.

With a folder, the first version took 6.5 and 9.9 s to send, 8.9 and 9.2 s to collect, 17.8 and 22.1 s to fetch to a peer, and 11.9 and 17.4 s for `job get`. Sending an unchanged file took 1.5 and 1.8 s. A profile showed 24% in fresh pages, and 12% in twelve threads that spun on one file's lock in the kernel. They now take turns in Java. The HTTP server also stopped doubling its buffer and counting quotes in binary bodies. One later run took 3.7 s to send, 1.9 s to collect, 1.0 s to fetch to a peer and 2.4 s for `job get`, while `dd` took 11.9 s. So most of that difference may be the state of the machine, and the two changes were not timed apart.

## While the store is away

Retrying in the slot is simplest, but fills the pool with tasks that do nothing. Giving a task back alone would loop, as the scheduler would offer it again. The view already lists the accounts that each peer refuses, and the scheduler already leaves such tasks out of a lane's demand. So the store became one more entry in that list. A field of its own would read better, and is left to do.

A task that has already run is paused, which frees its slot and loses no work. The `Executor` would have made every call depend on the store, as any call may have a large outcome. That is why `may_collect` exists.

In the black box's `files-in-s3`, tasks with files had all left their slots 16.3 s after the store hung, and 0.2 s after it had shut down. With a missing folder it was 7.6 s. A worker had been killed 3 s before each, and its tasks count as running until it is removed, so these are upper bounds. Twelve other tasks of the same lane then took 0.4 to 1.5 s. Through a proxy that passed 640 KiB a second on each connection, a task with a time limit of 2 s moved 20 MiB each way in 19 s, and succeeded.

## Expiry

Counts of references in shards would put the store into the commit path. So one peer marks and sweeps, from the public listing of tasks. That reads all of a lane's results each hour, if the lane has old files, and was not tried with millions.

Three faults of the first design were found by reasoning. A sender could be told that a piece exists just before it was deleted, hence the list of the doomed. A sweeper that had stalled could delete after its successor had cleared that list, hence its lease. And a job's results can expire while a task waits for its files, hence pins. On SeaweedFS with a retention of 20 s, a held task still got its inputs after the earlier job was gone. 3 GiB of other files had expired by then, and 45 s after it ran no file was left.

## The Executor

The first version left `.allot-modules` in each call's working folder, which an existing test caught. A call now starts in an empty folder beside it. Sent modules come after the caller's own paths, so that a program on a shared disk still finds the data beside its code.

One call took 34.6 ms with no store, 35.5 ms with one, and 39.7 ms with modules to send, as medians of 120.

## A cached file that changes

A peer checked a file as it entered the cache, and never again. So a bad disk, or a cleaner that deleted old files, gave tasks wrong inputs until the peer restarted.

Reading all inputs before each start would take about a second for a gigabyte, against a target of 5 ms. Comparing sizes and times is cheaper, but misses a bad disk, and still takes a call for each file. `TreeCheck` therefore reads a small set before each use, and a large one beside its tasks. A tree that fails is fetched again, and stays on disk until its running tasks have ended. Some tasks can still get a large set between the damage and the check.
