# An expired result leaves a row

## The problem

A follower may wait longer than its job's results last. Their list of files was copied to a pin in the store. Results expire whether or not the store serves, so pins were also held on peers' disks, and they did not go back in time with a restore. `JobOutputsTest` had an expected failure for each: [a full store](bugs/waiting-taker-loses-its-files.md), and [a restore](bugs/leads-on-files.md).

## The design

`Expiry` writes `KeptResults` in the batch that deletes the results: one row for each job and step. They last while the job has a follower. The options below were weighed by reading.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which successes? | All, so that a worker can compare its list with the job's count. A job that still runs stops at 1,250,000 on a shard, as no follower takes so many. | Only those with files, and a count of the others. It cannot tell an item with no files from one that failed. |
| Which jobs? | All, for a while. | Only those with takers. A shard would have to ask the home, and the answer races with a new taker. |
| Who deletes them? | `JobSweep`, a page at a time, once the job has no counts. That also covers dead lanes and imported jobs. | The letter itself. It would scan inside a batch of mail, and could delete a million rows at once. |

We did not measure what the rows add to expiry.

## A job that never ends

At first the rows lasted as long as the job. A model tester extended one job by a task a second, each collecting 1 MB, with a retention of 10 s and a quota of 60 MiB. The store filled, and 38 of 100 tasks failed. An `Executor` that runs for weeks does just that, and 0.8.0 freed such files with their results.

| Option | Verdict |
| --- | --- |
| Tell users to rename the job now and then | Programs that ran on 0.8.0 would fail after weeks. |
| The sweeper marks only the rows of jobs that have takers | The rows would name deleted sets, so backups would fail and late takers be accepted. |
| Keep no rows for an `Executor`'s calls | It leaves out every other job that is extended. |
| **The shard asks the job's home, and drops old rows if nothing follows the job** | Chosen. The same run levels off at 17 MB, and no task fails. |

Three rules cover the race with a new taker, which we had first rejected this for. A taker that comes when no result has expired has an eighth of the retention to reach the home. One that comes later is accepted only with a pin, as in 0.8.0, so it waits while the store is away. And an answer counts only in the era of its question, which is not asked for a while after a shard has gone back in time.

That left a hole. A taker whose shard was cut off from the home for that eighth lost 19 of its job's 20 rows in `KeptResultsStoriesTest`. A follower now seals its job before it is accepted, so the home answers only for a job that is not sealed. The price is that a sealed job keeps its files until it has ended, even if its followers have gone. It cannot grow, so that is bounded. The swarm's last check had demanded the earlier deletion, and now ends such jobs first.

## A wrong guess

We expected to delete pins. A failed taker can be rerun after its job's record has gone, and only a pin serves that. So pins stay for that case, for tasks from level 5, and for pools at level 6. At level 7 no waiting task depends on one, unless its job had expired results before the upgrade. To remove them, a queue would have to follow its job until its own failed results expire.

## Checks

`KeptResultsSwarmTest` draws jobs, followers, faults and a restore, and compares the rows with each job's successes. It found that [a restore made the home forget a taker](bugs/restored-taker-lost-its-job.md), in 3 of 60 seeds. After that mend 120 seeds pass. It also draws jobs that outlast their results. Its first seed catches four planted bugs, in which rows go early or stay.

## Pins, sweeps and bounds in detail

These details held when the manual was shortened for 0.9.0.

When `Expiry` deletes a job's successes, it writes their items and sets to `KeptResults` in the same batch. Those rows go with the job's counts, or once they are an eighth of the retention old and the job's home answers `Letter.MayDrop`, which it does only if nothing follows the job and it is not sealed. So they need no store, and go back in time with their shard. A worker finds the job and its reruns by their ids, and lists their results and then those rows. It compares what it finds with their records' counts of successes, and fails the task rather than give it a part.

Pins serve four cases that the rows do not. A taker that comes after results have expired may be too late for their rows, so it is accepted only with a pin. A failed taker may be rerun after the rows have gone, so each sweep pins the jobs that have takers. A task from level 5 does not keep its job. Before level 7 there are no rows, so each peer that keeps shard 0 holds pins on its own disk while the store is away, and a sweeper that finds one missing deletes nothing in that lane for up to a day.
