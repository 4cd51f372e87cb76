# Limited jobs starved their lane's other jobs

Id: brink-2 of 0.9.0. A model tester of limits found it.

**How it showed.** Behind 600 arrays with `%1`, 4,500 other jobs of the lane never started, while 400 slots idled.

**Cause.** Parked queues come back only while few are in line. A queue that waited for its job's own running task counted as in line.

**Fix.** A queue that stays in memory and has no permit is not in line. Beyond the 1,000 jobs that stay for their order, a job also stays while the issuer says that its other tasks have the permits.

**Cost.** Such queues take memory beyond the lane's room, for about as many jobs as run or are next to.

**Test.** `ItemOrderStoriesTest.limitedJobsThatWaitForTheirOwnTasksKeepNoParkedJobFromStarting`, with 1,400 arrays. It failed before.
