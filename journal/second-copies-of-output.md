# A stable peer holds a second copy of output

**The problem.** A result holds 4 KiB of each stream. The rest was on one disk whenever the file store had not taken it: in a pool with no store, in an outage, or beyond a lane's room. It went with that disk, even at a drain (Q1).

## Options

| Option | Verdict |
| --- | --- |
| Hold the result until the store has the copy | [Built and removed](trying-the-last-losses.md). A crash then made 40 of 40 finished tasks `lost`. |
| Put the output in the result | Not built. Up to 8 MiB a task would pass through three synced logs. |
| A copy on another worker | Not built. Its room would grow with the pool, but a stolen worker would get other tasks' output. |
| The shard's owner fetches it after the result | Not built. A change of owner would forget what is owed, and a drain could not tell when to end. |
| **The peer sends it to a stable peer** | Chosen. |

## The design

It is made of parts that were there. The sender has a second [queue of copies](where-output-is.md#one-queue), so a result waits for the copy for 5 s at most, an owed copy outlasts a restart, and a drain waits for it. The holder takes it at its desk for workers, and checks with the task's shard that the attempt ran on the sender. It keeps it in a second archive of 1 GiB, so that its own tasks' output is not pushed out, and takes none while its shards may need the room. A reader that finds no first copy asks each stable peer.

A restored pool gives out an attempt's number again, and the two runs' copies may be on different holders. So a copy is named by its run's start, which the attempt's record has from the same worker. The start is only compared, so no clock need be right. Copies in the store [now bear it too](bugs/earlier-attempts-output-after-a-new-life.md).

A drain [hands over](bugs/drain-left-earlier-attempts-behind.md) all else that is on its disk in the same way, the copies that it holds too.

It needs level 8, as a stable peer of 0.9.0 knows no such call.

## What a tester broke

A model tester of the copies found these faults of the first version, none of them released.

| Id | What | Fix |
| --- | --- | --- |
| copies-1 | A backup took a drained worker's output for dropped while its holder was down, and succeeded. | Nothing counts as dropped while a stable peer is missing that went after the task was sent. A reader now asks suspect ones too. |
| copies-2 | An attempt that was lost with a stopping worker is dated by its grant, so its copy was never found. | The holder keeps an attempt that may give no result under both dates, which takes twice the room. |
| copies-3 | A draining holder could hand a copy to the peer that had the first. | That peer declines, and the next is asked. |
| copies-4 | A holder that was short of room deleted a good copy that came again, and then declined it. | It first looks whether it has the copy, and then for room. |
| copies-5 | An attempt before a task's last ten has no start on record, so a drain dropped it. | A drain saves it under no start. |
| copies-6 | A drain sent all to one holder, which pushed out copies while others had room. | A sender turns to the next after 32 MiB. |
| copies-7, copies-12 | As copies-2, for a task that had lost a further machine, or was cancelled while its peer was down. | The same. |
| copies-8 | Sixteen large copies at once could fill a small heap. | The bound of the store's copies now holds for every queue, also for a token worker's, which had none in 0.9.0 either. |
| copies-9 | `drain --within` ended a stable peer before its stopped task's short output had a file. | A draining peer copies short output at once, as a worker does. The holder no longer waits for an attempt's end to be recorded, as that may wait for the drain. |
| copies-11 | A token worker's second copies waited at the desk behind its calls to a silent store. | Their lines have turns of their own. |

`test_backup_files.py` has the first, and `SecondCopiesTest` the next four and copies-8. The others were shown only by the tester's scripts. The script of each now holds.

## What it costs

Nothing, for output that a result holds or the store takes. Three stable peers and a worker of eight slots shared three cores, with no store. Each figure is the last of several rounds in one pool.

| Each task prints | Tasks a second, before | Now | The stable peers' CPU for each, before | Now |
| --- | --- | --- | --- | --- |
| 9 KB | 683 | 504 | 1.0 ms | 2.3 ms |
| 1.3 MB | 172 | 118 | 4.0 ms | 8.0 ms |

So a large pool whose tasks print much should have a store, to which workers with its key write by themselves. Each stable peer also needs 1 GiB more of disk.

## What is left

- The budget is a bound on time too. 5,500 results of 9 KB a second would turn over the copies of nine stable peers in under two minutes, as each counts for 16 KiB. The first copy stays as long as before.
- Nothing is copied while an attempt runs.
- The tester had no time for copies on a slow link, or for the delay that they cause other teams. `allot status` does not say that holders lack room.
- A copy is not synced, and is not made again if its holder is lost.
- Until its peer drains, an attempt that a crash ended has no second copy. Nor has a stable peer's short output of an earlier attempt, as that would add two files to each eviction.

**Tests.** In `test_stored_output.py`, `test_output_from_an_outage_outlasts_its_peers_disk` was expected to fail, and now passes. `test_backup_files.py` drains a worker and then the holder of its copy. `SecondCopiesTest` has the holder's side. We also killed and wiped a worker that had joined by token, with no store and with one that was away. All 12 outputs, of 22 MB together, read as before.
