# A limited job can lose its order (client-2, client-9 and client-14 of 0.9.0, Q21)

**Open.** A model tester of clients found the first three. The guarantees of 0.9.0 gave the last as a condition.

| Id | How it shows, with one task at a time | Cause |
| --- | --- | --- |
| client-2 | Of 6,000 JSON lines, the last has another time limit, and the steps run as 1 8 2 4. | `JobSender.sendAll` sends the first task of each kind ahead of the others, and a queue cannot reorder. |
| client-9 | One task with no item shuffles the others. | `ItemTurns.list` gives up for a whole shard that has such a task. |
| client-14 | A new priority for the whole job lets a step pass an earlier one. | Each shard reports its turns with the priority that it knows, and they hear of it at different times. |
| Q21 | Tasks that came before the job's limit run in the order in which each shard got them. | A queue cannot reorder. |

**What a mend needs.** A task's place must be fixed when it is accepted, and each limited queue needs an index row under its job and first place. A review reckoned 20 hours for that. It was not tried.

**Tests.** `LostOrderStoriesTest` has the last three, and `test_open_bugs.py` the first. The story of the new priority passes if the priority stays the same. Losing one shard's `ApplyControl` for half a second did not show that bug, and a slow disk did.
