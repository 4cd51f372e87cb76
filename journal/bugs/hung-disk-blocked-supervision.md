# A hung disk kept a task from being frozen, signalled or killed (core-1, core-9)

**Found by** a model tester of the core, with `fsfreeze` on one peer's disk.

**How it showed.** A task that printed ran on beside its second attempt, while its peer logged that all tasks were frozen. Another, which needs 3 s, failed a limit of 8 s after a hang of 12 s, and paid for the wait.

**Causes.** One thread both steered a task and wrote its output to disk. And a wait behind a full pipe was counted only if the cell's first process reported it, which was itself stuck in its write to the spill file.

**Fix.** While a task lives, its supervisor only watches the pipes, and `OutputPipe.beginCopy` hands a readable one to another thread. So the supervisor can also see a stall by itself. If a copy has not moved for 200 ms, and either the pipe is full or the first process is in its write, the time is the peer's.

| other option, not built | why not |
| --- | --- |
| Keep the spill file in memory | Each stream could take 256 MiB that no limit counts. |
| Lock the spill file while the peer writes | A burst can send the first process to the disk before the peer has the lock. |
| Count every moment with a full pipe | A program that prints as fast as it can would never reach its time limit. |

**Tests.** `HungDiskTest.aTaskThatPrintsIsStillFrozenSignalledAndKilled` and `aWaitToPrintIsNotTheTasksOwnTime`.

**Cost.** Each burst of output passes between two threads, and a printing task can hold two more threads. Up to 200 ms of each hang still count as the task's.
