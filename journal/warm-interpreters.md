# Warm interpreters

**The problem.** Each Python call started an interpreter and imported cloudpickle. That was about 80 ms of CPU, so five cores made 63 calls a second, where Dask made 1,042. A call with 100 MB took 3.9 s, nearly all of it in zlib.

All figures below are from two cores of a 32-core VM whose load was 40 to 105, and other programs used those two cores as well. Pools had 3 peers of 2 slots, too young for their compilers to have finished. So trust the CPU of a task and the counts of faults, more than rates.

## The roofline

| CPU for a call, outside any pool | ms |
| --- | --- |
| Fork a bare Python, and end the child | 0.43 |
| The same with cloudpickle imported | 1.0 to 1.2 |
| With a small call in the child | 1.4 to 1.6 |
| With Python's usual end, which frees every object | 7.4 |

A warm pool adds 1.55 ms for any command, and the caller about 0.1 ms for pickling. So a call with a process and a stored result of its own costs at least 3 ms. Ray's cost 1.1 ms here, with neither.

## Where the interpreter lives

Only the last was built.

| Option | For and against |
| --- | --- |
| One for each lane, outside the cells, whose forks join a cell | It needs the least memory. But joining takes privileges, which the user's program must not have, and its pages would be charged to no task. |
| Run calls in the interpreter itself | 0.03 ms a call, but each sees what the last one left. |
| Launch each task as before, as a stub that hands its streams to the interpreter | Until its exec, the stub shares its memory with the cell's first process. A live process of the same account beside it is a new way in. |
| Fork with `CLONE_PARENT`, so that the cell's first process reaps the call | Supervision would not change. But it bypasses the C library's fork handlers, which OpenBLAS needs. |
| **The task's main process stays in its cell, frozen, and forks the next task** | Chosen. It was confined as any task is, and is in the task's cgroups, so every limit covers it. It costs an interpreter for each busy slot. |

The peer knows nothing of Python, and trusts the server with only an exit code and a figure for peak memory. The cell's first process reads its clock and thaws the cell, and on the server's report freezes it and reads the clock again. So a server that lies gains no free time, even while the peer is stalled. Had the peer thawed it, a stall between the thaw and the clock would have been free time, or the other way round an overcharge. In return, a suspension must be repeated until the first process has told of the launch.

If a call dies of a signal or leaves processes, the server ends in the same way. The usual rules for a task's end then apply, and are written only once.

Without a freezer, a stopped process can wake itself by a timer. Such peers start each task anew, so `allot up` as an ordinary user gains only from [chunks](chunks-of-a-map.md).

Idle memory is not billed. Taking it from the limits of the lane's other tasks, as is done for files in a tmpfs, would fail tasks for the sake of a cache. Idle servers are instead killed when running tasks' limits claim their memory.

## What it imports

Importing whatever calls had needed was rejected: a module with `rng = default_rng()` at its top would give every call the same numbers. So the list holds only the standard library, NumPy, SciPy, scikit-learn and joblib, and what the user names. It is part of the server's name, so it never depends on an earlier call. Before each fork the server looks at every file that it loaded, and runs itself again if one has changed. inotify would be cheaper, but misses changes on NFS.

## What each change gained alone

| Change | Before | After |
| --- | --- | --- |
| The fork server: a small task's CPU, median | 84 ms | 6 ms |
| Importing scikit-learn early: CPU of a task that fits a tiny `SVC` | 1,172 ms | 42 ms |
| Ending without freeing objects, unless a file is open (outside a pool) | 7.4 ms | 1.5 ms |
| For 100 MB: no zlib, no copy in pickling, and hashing beside the write. These three were not timed apart. | 3,162 ms | 566 ms |
| The fork server, for that call | 566 ms | 324, 398 and 524 ms in three runs |
| Awaiting a lone call's own task, as the feed gives a page only every 10 ms or more. Taken in turns, beside a test suite. Two shorter runs had disagreed. | 55 ms | 46 ms |

A local pool took 278 ms for the 100 MB, and Dask 882.

## What did not work

Outside a pool, the whole server cost 4.3 ms a call and not 1.5. Page faults were 40% of that and the fork 16%: Python writes a reference count wherever it reads, and the parent too faults again after each fork.

| Tried, each on top of the last | Faults in the server | In the child |
| --- | --- | --- |
| At first | 200 | 490 |
| The files' names and stamps as one object each. Kept. | 166 | 488 |
| `gc.collect` and `malloc_trim` | 172 | 496 |
| Filling the allocator's holes, so that new objects lie together | 161 | 492 |
| `fflush` and `_exit` in place of C's `exit`. Kept. | 160 to 170 | 449 to 486 |
| Rehearsing a call 70 times, to warm Python's caches | 170 | 427 |
| A child that does nothing at all | 170 | 224 |

The three that were dropped changed the CPU by less than the noise. They are in d8699d67.

When every call once cost 70 ms again, the first guess was a server that kept restarting. That bug was real, as a process's start time survives an exec, but it was not the cause. The function came from a module of the program's own, whose imports each call repeated. The list now follows such modules' imports.

## What is missed

In whole runs of `benchmark.py`, `submit` made 135 and 163 calls a second, against 14 for 0.6.0 and 334 for Dask. Before lone calls were awaited, one took 26 and 28 ms, against 105 for 0.6.0 and 10.7 for Dask. `/bin/true` alone ran at 331 and 378 a second on those pools, and took 9 ms. Dask's scheduler is one thread, so the rates should come closer with more cores. That was not measured.

What is left to try: each task carries 8 KB of program, which is stored on several disks; a task in a job took 3 to 11 ms longer than one in none; and a child could be forked before its task comes. [Single calls](single-calls.md) goes on from here.

## Limits of fork servers

These details held when the manual was shortened for 0.9.0.

A peer keeps the Python that it started for a task, and forks your program's next task from it. No call ever runs in that **warm interpreter**, so none sees what an earlier task did. It starts again whenever a module that it has loaded or looked for changes on disk. Where a peer cannot keep one, as when it does not run as root, each task starts Python anew.

During a task, the server's CPU time, memory and process count as that task's, and its oldest child gets the signals for the main process. Between tasks it is frozen. It is killed if it has kept another process, thread or open file, after a minute with no task, and at its first pause once it is ten minutes old.

Idle servers are not charged, and may hold only memory that no running task's limit claims. A peer keeps up to four for each slot. When some must go, the lane whose servers hold the most memory loses its oldest.
