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

**The rest of K12 is open:** a command that fails because others filled its peer's disk has failed, with a reason that mentions the disk. We made that the peer's fault if its errors said "No space left on device"
and it had written under 64 MiB. A model tester of the fixes then ran `fallocate`, which counts as no writing, and it filled three peers' disks (recheck-tasks-1). That is worse, so we took it out again.
`LimitsTest.aTaskThatFailsOnADiskThatOthersFilledIsThePeersFault` shows the bug, as an expected failure.

**Tests.** `AccountStoriesTest.tasksWaitWhileEveryHostLacksTheirAccountAndOtherLanesRunOn`, `TaskUsersTest` and `HostChangesTest.theAccountThatThePeerGivesOutlastsAGapInTheHostsLists`.
