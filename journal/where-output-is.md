# A result says where its output is

**The problem.** A result held the last 4 KiB, and nothing said whether the rest was safe. The copy in the file store could be missing for five reasons, all silent. A model tester also froze the store's disk: 200 tasks that printed 9 KB took 65 s, against 1 to 2 s, left their worker 200 blocked threads, and the status listed nothing (surge-1). Each copy had a thread, which waited for one of four turns before it asked whether the store was away.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Hold the result until the store has the copy | An outage would stop every task that prints 4 KiB. |
| Change the result when a late copy is made | A task has one result, which followers and backups have read by then. It would also cost a commit for each copy. |
| **The result bears the digest, and says where the bytes were** | Chosen. A late copy is checked against the digest, and readers try the store whatever the result says. |

## The key of a copy

- By attempt, as before: a restored pool gives out the number again, so a copy that a forgotten run still owes could replace one that a result calls stored.
- By attempt and peer: it fails if a successor reports a run that its predecessor copied.
- **By digest, under the task's prefix:** chosen. Sweeps keep it as before, and the object is the bytes themselves. An attempt that gives no result has no digest to be found by, so it gets a small object under its number, which names the other.

## One queue

Sixteen fixed threads make all copies. Those that a result awaits go first, and lanes take turns with those that are owed, so a lane with no room holds up no other. A result waits at most 5 s, and after one such wait none does until a copy is made in time again. A small file for each owed copy outlasts a restart. The queue holds 65,536, which is as many files as a peer keeps.

A frozen disk still answers reads, which would hide its silence, so writes are now watched by themselves.

## What it costs

Three stable peers of 4 slots shared four cores with a stand-in for S3 that delays each write. The tasks were `sleep 0.05; seq 2000`, which prints 9 KB. Each figure is one run, from the first start to the last end, so differences of a fifth mean little.

| Store | Tasks | 0.8.0 | Now | Results that say `store` |
| --- | --- | --- | --- | --- |
| Not used, as the tasks print 51 bytes | 240 | 1.7 s | 1.4 s | |
| No delay | 240 | 2.3 s | 2.2 s | all |
| 100 ms a write | 240 | 4.2 s | 3.6 s | all |
| 1 s a write | 48 | 3.6 s | 3.4 s | all |

So a task keeps its slot for one write, which makes these 2.6 times as slow with a store of 100 ms. That is about what 0.8.0 cost at this width. On wider stable peers 0.8.0 skipped the wait once four copies were under way, so they may lose more, which was not measured.

A model tester then gave each write 3 s: 18 such tasks on three slots took 17 s to start, and were charged 30 ms each. So a run whose copy has taken half a second now counts as waiting for the store, which the worker already answers by suspending it and freeing its slots. The same tasks now start within 4.5 s, or 2.4 s with 100 ms in place of that half second. We kept the longer time so that a store of ordinary speed suspends nothing: the status shows a lane with suspended tasks as waiting for its share. Freeing the slot at once would need a worker that holds an outcome apart from its slot, and was not tried.

With the frozen disk, the 200 tasks now take 0.8 s and add no thread, and the status names the store.

**A mistake.** The notes of owed copies first had no mark of their level, which changed the descriptions of two released levels. `LevelsTest` showed it.

## When output is copied

These details held when the manual was shortened for 0.9.0.

- The peer that ran the attempt holds the first 1 MiB and the last 7 MiB until it has run for 7 more days. This is what `allot logs` reads. Once a peer holds 1 GiB of output, the lane with the most loses its oldest.

A crash of the peer takes the output of running tasks that have printed under 4 KiB, and reading it then fails.

`submit --wait` gets every byte, however many there are. The task waits for a reader that falls behind, and the first minute of that does not count toward its time limit.

When a task ends, its peer copies the output that it keeps to the store, if the result cannot hold it all. That is up to 8 MiB of each stream. `allot logs` and the clients then read it from there if the peer is gone, and get `unavailable` while the store is away.

While the store serves, the copy is made before the result. If that is slow, the task is suspended within a second, and frees its slots. A result waits 5 s at most, and none waits while the store is away or has fallen that far behind. A result that goes first says that only the peer has the rest. The peer then owes the copy, also after a restart, and makes it once the store and the lane have room. A drain, a restart or a stop waits for owed copies, except for those that lack room in their lane. A stable peer waits only until the store has taken none for 30 s.

A worker-only peer's copies count toward the lane's quota, and none is made beyond it. Those of stable peers do not count. A stable peer makes none that would pass a hundredth of the quota. It learns of the others' copies about once a minute, so each may take that much at first.
