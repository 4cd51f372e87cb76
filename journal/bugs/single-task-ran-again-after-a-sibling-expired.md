# A single task was added twice once a sibling had expired (desk-6)

**Found by.** A model tester of the clients, on real peers. It needs no fault.

**How it showed.** Two single tasks of a job differed only in a variable's value. The first ended and expired. The second was sent again while it ran, and then ran twice.

**Cause.** Such tasks [share the stem of a key](named-job-of-one-task-ran-again.md), and each takes the first number that is not in conflict. The expired task's number was free again.

**Fix.** `SoleTask` lists the job's keys, and asks which of those with its stem holds this very task. It does so if the job has at most 1,000 tasks, or is older than half the retention. Trying a fixed run of numbers would miss a task beyond a longer run of expired ones.

**Cost.** A single task with `--job` now needs all its lane's shards, and is refused while one is out of reach. On three peers that shared four cores, the command took 0.34 to 0.39 s for a new job, 0.44 to 0.49 s for one of 990 tasks, and up to 0.55 s for a small job across 150,000 other results. A large job that is old is listed whole for each single task, which was not timed.

**What is left.** A job of over 1,000 tasks is not searched if the retention was more than doubled after the sibling expired, or if the caller's clock is behind by half the retention. A sibling that expires while a task is first sent twice at once can also let both in.

**Test.** `JobEndingsTest.norIsOneWhoseEarlierSiblingHasExpired`.
