# After a restore, lost tasks' ids named others, and output went by id alone (ops-5, operator-15)

**Found by** two model testers of the operator's tools.

**How it showed.** Forty tasks were accepted after a backup, and forty others after its restore. 32 of the first ids then read `succeeded`, with another task's result. After `recover`, one team read another's output under such an id.

**Cause.** An id is a place in its shard's counters, which a restore winds back. A worker found output by the id and the attempt, in any lane's folder.

**Fix.** A restore cannot be told from a restart, but both replace every incarnation. So the journal names the shard's replicas. An owner that finds fewer than two of them in its set closes the queues to new tasks, and skips a random count of queue numbers, up to 2^31. Two histories then share an id only if their skips differ by less than the queues that they made.

Output is asked for by id, lane and key (`TaskName`), and a file's name has a hash of the last two. A file of an earlier format is served only to its own lane.

| Option | Why not |
| --- | --- |
| Start numbers above the term | Terms repeat after a restore. |
| Take them from the date | No promise may rest on a clock. |
| Skip in every term | Each failover would split every job's queue, and lengthen all ids. |
| Ask replication whether all disks restarted | It knows that for one term, which may end before the shard writes. |

**Cost.** After a restart of the whole pool, ids are up to five characters longer, and a job's new tasks take turns with those that it had waiting.

**Tests.** `RestoreStoriesTest.theIdsOfLostTasksNameNoOthers`. In `OutputTest`: `anotherTaskWithTheSameIdGetsNothing` and `aFileThatIsNamedByItsIdAloneIsReadOnlyForItsLane`.
