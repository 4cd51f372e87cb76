# Short output in a crash

## The problem

Output of under 4 KiB had no file, so that brief tasks touch no disk. [A crash of the peer took it](bugs/a-crash-took-short-output.md), unless the task was kept. Those few lines are often all that tells how far an at-most-once task had come.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A file at the first byte | Each `echo` would make and delete a file, and a hung disk would hold up its result. |
| One journal for all tasks | A write for each line still waits for a hung disk, and it needs a format and compaction. |
| The stream's own file, after a delay | It is written under the stream's lock, which the result needs. It would also count 16 KiB toward the peer's 1 GiB, and push out long output. |
| **A draft beside it, by another thread** | Chosen. |

The thread looks every 200 ms while any task runs. It writes the streams that it has seen before and that have grown, and deletes a draft once its stream has a file or a recorded result. The next process finds the drafts among the ended files, and serves one if the stream has no other. 0.9.0 lets them expire.

At first a line that `allot logs` had shown could still be lost, as a second reader saw. Such a read now writes the draft before it answers, and waits up to a second for that. `submit --wait` keeps its own copy, and does not wait.

No design can keep the last moment, as bytes that are still in the pipe go with the peer too. This one loses up to 0.4 s of a task's start, and 0.2 s later on. Nothing is synced, so a power cut loses more.

## What it costs

`LaunchBenchmark NAMESPACES 3 2000`, changed to run `/bin/echo hi`, ran on three cores of a busy machine, with the thread off and on in turn. The last run with it was the worst. The other two lie within the range of those without it, or near it.

| | Starts a second | Peer's CPU for each, ms | Median from start to end, ms |
| --- | --- | --- | --- |
| Without | 1,159, 1,137, 1,228 | 1.22, 1.32, 1.13 | 1.77, 1.75, 1.72 |
| With | 1,125, 1,210, 942 | 1.30, 1.19, 1.62 | 1.86, 1.78, 2.00 |

A longer task that prints a little makes and deletes one file for each stream, which was not timed.
