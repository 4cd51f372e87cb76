# One lane stood for a whole job (jobs-2, jobs-10, core-3, core-5)

**Found by.** Model testers of jobs and of the core, and [the model test](../a-model-of-jobs.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A follower was skipped, as one lane of its job was. | Lanes were joined only for `after_failure`. | They are joined for every kind of wait. |
| A follower ran though its job had failed, in a lane that expired and came back. | It waited for that lane's old id. | Every round asks the expired lanes too. A later job there that has not succeeded cancels the follower. |
| A failed lane was forgotten while another's rerun ran. | It stayed only as long as its sibling's own results. | It stays as long as the sibling's record. |
| A lane that was declared and got no task cancelled the job's followers. | Its record was deleted, which read as a loss. | A lane that is empty when the follower comes may go. |
| A handler ran though the failure had been mended. | The lane expired after its verdict, which then stood. | A sibling that has expired did not fail. |
| `job wait` forgot a lane that expired or was renamed meanwhile. | It summed what was listed. | It keeps each lane that it has seen. |

Keeping every lane's record as long as any would have been simpler. But a name would then never be free in one lane while another kept the job going.

**Cost.** Where the pool cannot tell, it cancels the follower and says so. That is if the lanes that are left were skipped and another is gone.

**Tests.** `FalseSuccessStoriesTest`, `JobModelTest` and `LargeJobTest.aFailedLaneThatExpiresDuringAWaitStillFailsIt`.
