# Listings left tasks out, or had one twice (jobs-5, senders-5, senders-8, senders-10)

**Found by.** Model testers of jobs and of the clients.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A listing by tag gave 0 of 10 running tasks, and ended. | A shard cut its claims to a page before it tested the tag. | A step that has used up its claims ends there, with a bookmark. |
| `results --job ID` and `queue --job ID` printed nothing. | They checked the id, and then listed by it as a name. | They list the job that was found. |
| `job logs` dropped tasks whose keys two lanes shared. | Its map went by item, time and key. | It goes by id too. |
| `JOB:ITEM` was called ambiguous. | The task ended between two pages, and was listed twice. | The search counts ids. |

Testing the tag before the cut would have read every running task's row in one turn.

**Tests.** `FalseSuccessStoriesTest.aListingByTagHasEveryRunningTask`, and `aJobsIdListsItsOwnTasks` and `twoLanesMayUseTheSameKeys` in `PipelinesTest`. The last row has `HttpApiTest.aKeyNamesATaskOnlyIfNoOtherLaneHasIt`, which used to expect 409 for one task that was listed twice.
