# A rerun dropped a wait for items, or left its follower out

**Found by** a model tester of the clients, as [two leads](../testing-after-0.7-again.md).

| How it showed | Cause | Fix | Test in `FalseSuccessStoriesTest` |
| --- | --- | --- | --- |
| After `job rerun --after X`, a task ran though its item had not succeeded. | The option replaced every kind of wait. | It replaces only the task's own `after`, if it has one. Naming the rerun of the items' job changes nothing. | `aRerunAfterAnotherJobStillWaitsForItsItem` |
| A task whose item was absent stayed cancelled when that job was extended and rerun with followers. | Such tasks were never taken, or they would be rerun for ever. | The rerun looks their items' keys up, and takes those that have come. | `theFollowerOfAnAbsentItemIsRerunOnceThatHasCome` |

Always keeping `after_each` would break a use that the released manual allows: the items are made again under another name, and `--after` names that job. So a task with no other wait, or one that its item cancelled, still loses it.

**Cost.** A rerun is refused if a wait that it now keeps names a job that has expired.

**What the mend broke.** A follower by item that had failed by itself, and ran on, stopped the whole command (recheck-links-3, by a model tester). If its job has no rerun, a follower is now searched for absent items only once it has ended (`aFollowerByItemThatFailsByItselfStopsNoRerun`).
