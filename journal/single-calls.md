# Python calls, one at a time

**The problem.** With [warm interpreters](warm-interpreters.md), `Executor.submit` still made half as many calls a second as Dask, and a lone call took 27 ms against Dask's 11. We profiled both, and made three small changes. **None of them moved either figure beyond the noise.**

Four peers of two slots shared four cores with other programs, on a machine at a load of 70 to 155. The pools were young, so little of their code was optimised. A lone `/bin/true` took 2.5 times as long there as it had for 0.6.0 on a quieter machine.

| One run of `benchmark.py` after the changes, at a load of about 240 | allot | Dask, just after |
| --- | --- | --- |
| 1,000 calls by `submit`, a second | 187 (156 to 194) | 129 (116 to 149) |
| The same with Dask's results gathered in one call, after its `map` | | 341 |
| One call, ms | 36 | 12.8 |

The round trip is **missed**. We count the rate as missed too: the benchmark asks Dask for each result in turn, which a crowded machine slows most, and the earlier run had 150 against 334.

## The roofline

A call has its own process, result and charge. So it costs at least a command, which is 1.55 ms on a warm pool, and a fork of Python, which is 1.5 ms. That is 1,300 calls a second on four cores. On these pools `/bin/true` itself ran at 710 to 790.

| CPU for a call, in a burst of 3,000 | ms |
| --- | --- |
| The peers, for `/bin/true` | 2.6 |
| More for the 9.6 KB of program that each task carries | 3.8 |
| More for a task that may collect a file, as a large outcome is one | 0.9 to 1.0 |
| The call's process and its server | 6 to 7 |
| The caller | 0.5 to 0.7 |

Two thirds of Python's part are the fork, page faults and the exit. Of the program's 3.8 ms, 0.6 went to the task's digest and 0.5 to the disks' threads. The rest is spread over encoding, TLS and reading the task again.

| A lone task, median of 150 | ms |
| --- | --- |
| `/bin/true` | 12.7 |
| The same with 10 KB of input | 12.1 |
| `/bin/true` in a job, whose record takes a commit of its own | 17.6 |
| A call | 25.0 |

So a task in a job already takes longer here than a whole call of Dask's, which stores nothing. No change to the Python side alone can meet that target.

## What each change gained alone

| Change | Gain | Verdict |
| --- | --- | --- |
| The digest hashes a text in one piece, and not by character. Its value is the same. | At most the 0.6 ms above | Kept |
| A task with no inputs hands no fetch to another thread. | At most 0.15 ms, by the profile | Kept |
| Both, in three pairs of 2,000 calls | From 161, 216 and 232 a second to 182, 159 and 224. The peers' CPU went from 11.4, 9.8 and 8.8 ms to 10.7, 9.9 and 8.6. | |
| The feed is read only every 0.1 s while calls come one after another (7695d909). | A call took 31, 26 and 35 ms, against 34, 25 and 29. The caller's CPU fell from 5.2 to 4.7 ms. | Removed |
| The program goes by the file store. We tried it with `/bin/true` that may collect a file. | The peers used 5.3 and 6.4 ms, against about 7.4 by the first table. | Not built: it saves a tenth of a call's CPU, and every call would then need the store. |

We had blamed the feed because a lone call cost the peers 45 ms of CPU. But a lone `/bin/true` in a job cost them 31, and a call with no feed at all 36 in place of 39.

On a machine where other peers kept starting, 41 to 112 of 3,250 calls found no warm interpreter. With a `/var/tmp` of its own, the pool had 8, one for each slot. Probably each new neighbour changes what a cell must hide, which ends the cell.

## Not tried

- Keeping the program once for a job, on its shards and workers. It would save up to a quarter of a call's CPU, and changes messages and rows.
- Adding a task to an open job without a commit of the record, which would save 5 ms. [Job records](job-records.md) says what that commit protects.
- Forking the child before its task comes. A cell at rest must have one process, so the peer's rules would change.
- Putting several submitted calls in one task, as `map` does. That would beat Dask, but a call would lose its own limits and charge.
