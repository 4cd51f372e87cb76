# An expired result leaves a row

## The problem

A follower may wait longer than its job's results last. Their list of files was copied to a pin in the store. Results expire whether or not the store serves, so pins were also held on peers' disks, and they did not go back in time with a restore. `JobOutputsTest` had an expected failure for each: [a full store](bugs/waiting-taker-loses-its-files.md), and [a restore](bugs/leads-on-files.md).

## The design

`Expiry` writes `KeptResults` in the batch that deletes the results: one row for each job and step. They last as long as the job's counts, which `Letter.Forget` deletes only after its takers have ended. The options below were weighed by reading.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which successes? | All, so that a worker can compare its list with the job's count. A job that still runs stops at 1,250,000 on a shard, as no follower takes so many. | Only those with files, and a count of the others. It cannot tell an item with no files from one that failed. |
| Which jobs? | All. | Only those with takers. A shard would have to ask the home, and the answer races with a new taker. |
| Who deletes them? | `JobSweep`, a page at a time, once the job has no counts. That also covers dead lanes and imported jobs. | The letter itself. It would scan inside a batch of mail, and could delete a million rows at once. |

**The cost.** A job's collected files last as long as the job. One that is extended for weeks keeps them all, and they count toward the quota. We did not measure what the rows add to expiry.

## A wrong guess

We expected to delete pins. A failed taker can be rerun after its job's record has gone, and only a pin serves that. So pins stay for that case, for tasks from level 5, and for pools at level 6. At level 7 no waiting task depends on one, unless its job had expired results before the upgrade. To remove them, a queue would have to follow its job until its own failed results expire.

## Checks

`KeptResultsSwarmTest` draws jobs, followers, faults and a restore, and compares the rows with each job's successes. It found that [a restore made the home forget a taker](bugs/restored-taker-lost-its-job.md), in 3 of 60 seeds. After that mend 120 seeds pass. Its first seed catches two planted bugs: rows that go early, and rows that stay.
