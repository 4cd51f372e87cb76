# A reserve that cannot be taken

In 0.3.0 one job that filled a disk stopped every shard, and could not be cancelled: a cancel is a write, and so is the view that would have moved the shards.

| Option | Verdict |
| --- | --- |
| A ballast file, deleted when the disk fills | Not built. Whatever filled the disk is still writing, and gets the freed blocks first. |
| RocksDB's own preallocated log | It is why 0.3.0 took some 60 MB more before it stopped. It ends at the next memtable, and does not survive a restart. |
| **A log of our own, in blocks that are taken beforehand and overwritten** | Chosen. RocksDB stays open for reading, and the writes stay in memory above it. |

That needed scans that see unapplied writes. They had waited for the sync thread instead, which also let a write stall block heartbeats, so one change mended both.
State files take turns between two padded files for the same reason.

On three 300 MiB ext4 disks, with a loop refilling each every 2 ms, lanes were changed, all peers were killed and restarted, and a job of 5,000 was cancelled in 1.0 s. It was still cancelled after another kill.

## A store that fills its own disk

This was harder. The test: 400 MiB disks, tasks of 2 KiB that do not compress, sent until refused; then cancel them all and set the retention to 10 s.

| Commit | What happened | Why |
| --- | --- | --- |
| d1649d8 | Stuck on the reserve with 45 MiB free | Opening RocksDB takes a 48 MiB table. Its sizes now scale with a small disk. |
| f5a9cc6 | Stuck with 9 MiB free | A deletion first copies the old row into a footprint, so a burst of expiry took the room that its compaction needed. |
| 7c3f0eb | Cancelled 124,892 of 146,479 in 3.5 minutes, in waves, and was then stuck with 1 MiB free | Expiry is paced on a tight disk, but the cancel outran it, and some compactions were larger than the 58 MiB that was free. |

It is a race: a second run of that code got through in under 4 minutes. Spreading the lane over all 64 shards made it certain, and showed the cause.
RocksDB's log had compactions of at most 18 MiB while writes were slow. After a burst the new tables, which are all merged at once, needed 47 MiB, and that compaction was tried again for ever.
Every bound had been for one shard, so 64 of them wrote 56 MB in one round of commits, before any had heard that the disk was tight.

| Code, with 64 shards | The cancel's answer | Then |
| --- | --- | --- |
| 8d7bdfa | "out of reach" | Stuck at 20,600 of 134,085, with 1 MiB free |
| A stored mark; each shard paced only on a tight disk; room kept for a compaction (never committed) | at once | Stuck at 22,240 of 130,037, with 0 to 16 MiB free. The first burst came while the disk was still ample. |
| **The same, with one pace for all of an owner's shards, at all times** | at once | All 141,680 recorded in under 3 minutes. No disk was measured under 31 MiB at a change of level, and the reserve was never used. |

Each row is one run, on a machine that other work kept busy. The last code got through three more: on 64 shards in 2.3 minutes, on 4 in 4.1, and on 4 with the default retention, so that nothing expired, in 5.
The least that any of them had free at a change of level was 23 MiB. Four things make it up:

- **The cancel is a mark on the job's queues.** We had assumed that a cancel is small, but a cancelled task keeps its request, for reruns, and its footprint has it too. So the answer waits only for the mark, and the results follow.
  This replaced an allowance of 1 MiB a shard on a full disk, which on 64 shards was more than the reserve. The tasks count as waiting until then, because whoever reads results would otherwise miss them.
- **`Pace` gives large cancels and overdue expiry 1/32 of the margin a second**: 2 MiB for each owner here, and 32 MiB on a disk of 10 GiB or more. Expiry that only keeps up with new results is exempt.
  Its credit used to be saved up while nothing was due, and the first test of the pace saw 33 MB go in one second. It now lapses.
- **Expiry stops at three eighths of the margin, until the next compaction.** A fixed floor would never free a disk that is already under it, so it is at most three quarters of what that compaction left.
- **RocksDB holds writes back before its new tables take half of what is free.**

Compacting one shard's range at a time was the earlier plan. It was not built: new tables span all shards, so their merge is no smaller for it.
Not solved: if another program leaves less room than one compaction needs, nothing in the store can free any. Cancels still work, on the reserve.

## Running tasks on the reserve

In 0.4.0 the reserve paid for no top-ups, so on three full disks a task was paused once its allowance was spent. The reserve was a log that only grew, and a task writes for as long as it runs.

| Option | Verdict |
| --- | --- |
| Just allow the top-ups | The reserve would fill in the end, and then cancels would fail too. |
| Double each top-up on a full disk | Not built. The mint keeps only minutes ahead, and transfers between shards write too. |
| **Compact the reserve in place** | Chosen. Journal rows are overwritten and footprints are trimmed by range, so what must stay is bounded by the running tasks, not by time. |

The records lie in a ring, so their net effect is written after them and one write of the header switches over. Deletions are kept even where the database lacks the row: after a failed write it cannot say what it will hold at the next start.
Top-ups stop when 14 MiB must stay. That is under half the ring, so a compaction always fits, and the rest is left for cancels. We reckon that about 2,000 running tasks on a disk's shards reach it; that was not measured.
A test writes 80 MB through the 32 MiB, with restarts. On three real peers with full disks, tasks of 45 s finished with no pause; in the simulator, tasks of an hour did.

**A large change of lanes** stopped such a pool, as the voters had accepted a decree that they could not store. Letting a voter decline was considered, but a decree that a minority has accepted comes back in every later ballot.
So the files keep 1 MiB of room, where they kept 32 KiB, and a change that needs more is refused before it is proposed. The refusal rests on the view's list of full disks, so a disk that fills in that very moment can still stall the pool until there is room.

**The language.** Java and RocksDB pass on an error's words and not always its number, and `LANGUAGE` changes the words. Setting the environment would have reached the tasks too, so the peer sets its own message locale to C.

## Margins, the reserve and scratch space

These details held when the manual was shortened for 0.9.0.

Tasks may use whatever the peer's disk has free, except for a part that is kept for the peer: with 100 GiB free, they may write 96 GiB together. Beyond that, the task with the most for each slot fails. Files outside the scratch folder are not limited.

A task that fails with `No space left on device` goes to another peer at no charge, if its peer can tell that others filled the disk. So does one that runs out of scratch space on a disk that was nearly full when it began. Otherwise it has failed, and its `reason` says if the disk was full.

| Option | Default |
| --- | --- |
| `--slot-scratch` | No fixed limit. Space is watched and not reserved, so a fast writer can briefly exceed a limit. A path of over about 16,000 bytes cannot be measured, so its task fails if space is limited or short. |

A peer wants a **margin** of free space: a tenth of the disk, but at least 64 MiB and at most 1 GiB, or 2 GiB once the store is large. Below the margin, it hands its shards to peers that have room, and `allot status` names its disk.

If no other peer can take them, those shards refuse new tasks. Below half the margin, they also stop starting tasks. Cancelling, reading and recording the results of running tasks still work on a completely full disk, because the store then writes to `store/RESERVE`, a file of 32 MiB that it made beforehand. **Never delete that file or `store/REDO`**, as they may hold the latest writes. If the reserve fills too, running tasks are suspended until there is room, and `allot status` says so. A change that would leave more than about 5,000 lanes is refused meanwhile.

Free some space or add a peer, and the pool goes on by itself. If the store itself has filled the disk, cancel what you do not need and shorten the retention. Both take some room before they give any back, so they proceed slowly, and cancelled tasks count as waiting for a while.

The reserve does not help on a copy-on-write file system such as btrfs or ZFS, so keep other writers off such a disk. The same holds after a snapshot or a reflink copy of a running peer's folder, until that peer restarts.

A disk that runs out of inodes is full too. Each free inode counts for the disk's size divided by its number of inodes. That is kept between 64 KiB and 4 MiB, and is less on a disk under 20 GiB.
