# A limited job lost its order (client-2, client-9 and client-14 of 0.9.0, Q21)

A model tester of clients found the first three. The guarantees of 0.9.0 gave the last as a condition.

| Id | How it showed, with one task at a time | Cause | Fix |
| --- | --- | --- | --- |
| client-2 | Of 6,000 JSON lines, the last has another time limit, and the steps ran as 1 8 2 4. | `JobSender.sendAll` sent the first task of each kind ahead of the others. | A limited job is sent in order. |
| client-9 | One task with no item shuffled the others. | `ItemTurns.list` gave up for a whole shard that had such a task. | It comes last. |
| client-14 | A new priority for the whole job let a step pass an earlier one. | Shards hear of it at different times. | From level 8, a turn bears the priority as sent. |
| Q21 | Tasks that came before the job's limit ran in the order in which each shard got them. | A queue cannot reorder, and only limited tasks had items. | A lower item begins a new queue. |
| Q21 | Beyond 1,000 limited jobs on a shard, items passed each other. | A parked queue reports nothing. | From level 8, the issuer has it loaded. |
| Q21 | A rerun of over 10,000 tasks began with its last ones. | Results are listed newest first. | It gets no permit until it is whole, unless its lane is full. |

[One rule for order](../one-rule-for-order.md) has the design and what failed.

**Cost.** In a limited job of several requests, a line that names a missing job or too long a time limit is found only when its turn to be sent comes. The job then stays open. A gap now lists the item of every task that has one.

**Tests.** `LostOrderStoriesTest`, and `test_open_bugs.py` for the first. They failed before. The three scripts hold on real peers.

**What is left.** A large rerun whose lane is full starts what it has, or it could never be sent whole (`LostOrderStoriesTest.alsoInALaneThatHasNoRoomForItAll`, which is expected to fail). A job that gets its limit later is not kept in memory if it has over 20,000 queues on a shard, and can then lose its order. `evenIfTheyHaveOverTwentyThousandBeginTimes` is expected to fail: of 21,000 items, the first to run was 20,347. With 19,000 it passes.
