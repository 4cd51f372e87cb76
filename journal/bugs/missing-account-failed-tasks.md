# A brief change of accounts failed tasks by the hundred

Ids: tasks-21, leads-14 and part of K12. Model testers of running commands and of suspected bugs found it.

**How it showed.** Ann left a group, or the host's list, for 5 s. Up to 358 of her 400 tasks failed for good with 126.

**Cause.** The worker checks accounts once a second, but a launch sees a change at once. In between, the launch's refusal counted as the task's failure, and each failure freed a slot for the next.

**Fix.** Such a launch ends as `DECLINED`. The task waits again with no charge and no retry used, even if it runs at most once. The worker stops taking that account's tasks
at once, and is not set aside, so other lanes lose nothing. A name service that answers with an error is treated alike.

| other option | why not |
| --- | --- |
| A peer fault | Three peers that share a directory service fail the task, and each is set aside for all lanes. |
| Give the claim back | The attempt's number would be used again, after a reader may have seen its output end. |

The pool does not place tasks by the accounts of `--task-user`, so declining those would spin. The peer uses such an account as it last found it.

**The rest of K12** is a command that fails because its peer's disk is full. That is now the peer's fault, if its errors say "No space left on device" and it wrote under 64 MiB.
Without the first condition, a command that exits with 3 on purpose ran twice, as [launching-commands.md](../launching-commands.md) tells. Without the second, a task that fills disks would fill three.
Any other failure on a full disk stays the task's own, with a reason that mentions the disk.

**Tests.** `LimitsTest.aTaskThatFailsOnADiskThatOthersFilledIsThePeersFault`, `AccountStoriesTest.tasksWaitWhileEveryHostLacksTheirAccountAndOtherLanesRunOn`, `TaskUsersTest` and `HostChangesTest.theAccountThatThePeerGivesOutlastsAGapInTheHostsLists`.
