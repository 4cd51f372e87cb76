# An array travels as a range, and its common part is stored once

## The problem

Each element of `sbatch --array` had its own copy of the script and variables, about 10 KB: in the request, the call to its shard, its row and, if it was cancelled, its result. 10,000 elements took 8 to 13 s, and a million ran out of memory. `squeue` listed every element to print one line.

## The choices

Only the chosen design was built. The others were weighed by reading.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Is an element a row? | Yes, with a key. | One row for the range, from which elements are made as they start. That alone reaches Slurm's 8 ms, but keys, gaps, tallies, cancels of one element and restores all count on rows. |
| What is common? | Whatever a task has alike with the one before, down to single variables. So `submit --array` and Python's calls share too, with no change in their clients. | A template that only arrays have. |
| When does it go? | With its last unfinished task, by a count that is written once in each batch. | With its queue: a stream's queue never drains. |
| What do results name? | Nothing. A block holds its own copy, for at most 512 KiB of whole results. | The stored part. Owners pass blocks on unread, and expiry, backups and the feed would all need the count. |
| Are files part of it? | No. A task names them by digest already, and a backup finds them in each row, a page at a time. | |
| An element's digest | The task's, plus its index. So an array must be resent as an array. | The digest of the whole element. Its command comes first, so none of the 18 KB that are hashed can be reused. |
| How does `squeue` learn what waits? | A bit for each item, in the queue's memory. A listing that finds none builds them as it scans. | The range in a tag, less what has started. Shards run at different speeds, and single elements are cancelled. |

Three bounds went by a task's stored size, and each needed the common part counted: a lane's waiting bytes (the task that brings a part pays for it), a page of the feed, and a step of a cancel. The bound on requests' bytes misses an array, so a peer now expands only about 60,000 elements at once.

## What it gives

`blackbox/old-pool`, with 4 KB of variables and a script of 1 KB. Three stable peers shared four cores with the client, while other work kept the machine's load at 50 to 130. Times include the command's start, about 0.3 s. These are single runs, and the changes were not timed one by one.

| Elements | `sbatch` | `squeue` | `scancel`, to the last result | 0.8.0, on eight quieter cores |
| --- | --- | --- | --- | --- |
| 10,000 | 1.5 s, and then 0.9 | 0.5 s | 1.1 s | `sbatch` 8 to 13 s; `squeue` 2 s |
| 30,000 | 2.1 s | 0.3 s | 1.8 s | `sbatch` 35 s; `scancel` 6.6 s |
| 999,999 | 27 s | 0.3 s | 28 s | Out of memory; `squeue` 22 s |

`squeue` of an empty queue took 0.3 to 0.5 s. While the million was sent, another lane's tasks took 42 ms at the median and 139 at the 99th percentile, against 12 and 19 before.

At a million, the profile of the protocol threads is flat: admission has 21%, the gateway 34% and replication 20%. What is left is two rows for each element on three disks, so 15 s needs more cores, or one row for the range.

## A trial by a model that did not write it

Real peers ran arrays with secrets through a new pool key, a backup and restore, partial cancels, reruns and expiry. Each element got its own script and variables, and a last backup had no trace of them. An array of 90,000 was stored whole across the kill of a peer. `%1` kept its order across requests, and the folded lines were those of 0.8.0's `squeue`, which reads every element.

Reading found one hole. A lane's limit on waiting bytes also bounded what a cancel writes, and it no longer did. Results hold a part again for each 512 KiB, so a million elements with a script of 240 KB counted as 100 MB, and their cancel would write about 80 GB. Each waiting task now counts its share of those copies, which is the square of the part's size over 512 KiB. Results that name the stored part would need no copies, at the cost given above.

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

`Elements` checks, digests and seals an array's task once. After that its elements are tasks like any others, with a key and a row each.

Whatever tasks in a row have alike, of their command, script, variables, input and tags, is their **common part**. A call to a shard and a block of results each hold it once, so they need nothing else to be read. A shard stores it under its digest, with a count of the unfinished tasks that have it, and deletes it with the last. Its secrets are sealed by then.

A queue keeps a bit for each waiting item, for `squeue`. A new owner gets those back from the first listing that folds.
