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

## Limits of files, quotas and outages

These details held when the manual was shortened for 0.9.0.

- Each task has a plain copy of its own, which it may change. Large data that many tasks only read is better kept on a disk that the peers mount.
- A file keeps its content, whether it is executable, and when it was last changed, to the millisecond. It does not keep its owner. Pipes, sockets and devices are left out.
- The path itself may be a symbolic link. Links inside a folder travel as links, and one that may lead out of the working folder is refused.
- A file that changes while it is read is refused, and so is a name that is not UTF-8.
- A task takes up to 100 paths, each with up to 100,000 files, 100,000 folders and 512 GiB, and at most 256 folders deep. All its inputs together may have 2,500,000 files and folders.
- The files are part of the task, so sending its key again with other files is a conflict. Their times alone make no difference to that.

A link is stored as a link, and brings what it leads to, unless that is a folder above it. One that has the working folder's absolute path becomes relative. No glob leads through a link.

Only the attempt that gives the result publishes its files. A task that fails keeps them too, unless its peer had to kill it. If some files cannot be stored, the task keeps the others, and fails with exit code 126. Its reason names what was left out, such as a link that leads out of its folder, or the largest files at the lane's quota. A task that had failed anyway keeps its own exit code. A link to an absolute path outside `/tmp`, `/var/tmp` and `/dev/shm` is only named, and fails nothing, if no glob asked for it, as with the interpreter of a linked virtual environment.

`allot job get JOB DIR` puts each task's files in a folder that is named by its item, or else by its id. A rerun that mends the job stands in for the tasks that it repeats. The command replaces files of the same names, and writes through no link that it finds in `DIR`. It fetches what there is, and fails unless the job has succeeded.

`--input-from JOB` gives a task what the successful tasks of that job have collected, under `JOB/ITEM/`. `--input-from JOB:GLOB` gives it only the matching files, and what the links among them lead to. Both jobs must be in one lane. In the folder's name, `_` stands for a `/` or a leading dot, and two jobs that would share a folder are refused.

The task waits for that job as with `--after`, unless you name it in another wait. With `--after-each JOB`, each item gets only the same item's files. An item's folder keeps its leading zeros. One that ended before level 6 has them only if it is fetched together with a later one that does.

A task gets all the files of the job that it waited for, with those of its reruns, or it fails and says why. A job may be named by its id, which then names the folder.

Fetching and storing are outside a task's time limit and its grace period. A task that was cancelled has until 25 s after that period to store its files. Both hold its slots, so they are charged. `--cwd` cannot be given with these options.

A token reads only its own lanes' files. Each lane may keep 100 GiB, unless the lane file gives it another `file_quota`. Equal pieces count once. Use is counted about once a minute, and again by any peer that has taken a sixteenth of the room. A lane can pass its quota by files that arrive through several peers at once. If it writes through over 16 peers, or its files take over a second to list, it can pass it by what they write in a minute.

Files stay while a task that names them waits or runs, or is kept for a rerun. Collected files stay as long as their result. Those of a job's successes stay for about an eighth of the retention more. Once a task has followed that job, they stay until its last follower has ended and its last result has expired. Anything else goes a day after it was last sent or needed as an input, or after the retention if that is shorter. Deleting can take up to an hour more.

Nothing is deleted while a backup runs. A backup of 0.8.0 holds no files, so the store keeps those of the last one, outside the quota, until a backup with files is saved to a file or a folder at level 7.

A full store counts as away until it has room for the write that failed. Files go on expiring meanwhile.

Every piece is checked against its digest whenever it moves. A task whose input is lost or damaged fails with that cause, and sending the file again mends the store. If the list of its files was lost too, send the task again, and it gets them with their present times. Nothing is deleted for reading wrongly. `allot restore BACKUP --only-files` puts back all that a backup has.

A call to S3 is tried again after 20 s of silence, or 90 s in all. If a deletion gets no answer it may still arrive, so that file cannot be stored again for about 20 minutes.

A worker that joined by token gets no key to the store. A stable peer reads the inputs of its running attempts for it, and writes what they collect, so all those bytes cross a stable peer's network. Do not mount the store's folder on such a worker, as nothing can fence a shared folder.

The store's object `pool` holds the id of the pool that first used it. A pool takes only one store by itself. To move it to another, copy all objects, or put its id there to begin without them. To any other pool the store is away, so give each pool its own folder or prefix. A pool that was restored under a new id logs what to put there.

`--file-cache SIZE` bounds the pieces that a peer keeps under `--data`. The default is a quarter of the space that is free when it starts, and a restart empties it. The peer checks each piece against its digest as it copies it for a task, and fetches it again if it has changed.

A task's copy takes space on its peer's disk, beyond any limit on its scratch space. Inputs leave a fifth of the disk free, up to 4 GiB. A task whose inputs do not fit waits for room, and then goes back to its queue. One whose inputs are too large for the disk fails.

## Pins, sweeps and bounds in detail

These details held when the manual was shortened for 0.9.0.

A sweep must write that list before it deletes. In a full store it makes room by deleting the object `ballast`.

| What | Is bounded by |
| --- | --- |
| A set's files, folders, depth and bytes | `SetLimits`, where a set is made, admitted or given to a task, and never in a sweep. |
| Lists of files in the heap | `HeapBudget`, of which a lane gets half. A job's sets are read a few at a time. |
| The cores and pieces of one transfer | `Throttle`, by the task's slots. |
| Inputs on the disk | `InputSpace`, before any is written. |
| The threads that serve clients | `LaneThreads`. A lane gets another only while it has fewer than are free. |
