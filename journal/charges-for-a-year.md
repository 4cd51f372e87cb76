# A year of charges in bounded space

Usage went back 7 days, and only by lane. Operators bill by month, and want to know which job or person used the time. Results cannot answer that, as they expire, and a year of them is 17 billion at the target rate.

## Counting each result once

| Option | Cost | Verdict |
| --- | --- | --- |
| Update a row in the batch that records the result | Under light load, a read and a write more for each task | Not built |
| Put the submitter in a queue's key, and count in its row | It would change how jobs take turns, and multiply queues. | Not built |
| A sweep that decodes every block later | It decodes each result once more. | Not built |
| Sum in memory, and store the sums with the number of the next block | A hash update for each task. A new owner counts again from that block. | Chosen |

Sums are stored after a minute, after half the retention or after 5,000 tasks, and before a report. That bounds what a new owner reads again. A task counts on the day that it finishes, so the sums equal the ledger's spending once nothing runs. The swarm demands that after each storm, and catches a planted bug that does not count again.

Results from before data format 3 are not counted. Reading a week of them would have competed with the pool's first minutes after an upgrade.

## Bounding it

A row holds one lane's day on one shard. After 37 days it is added to its month's row, and a month goes after 400 days, so a lane has at most 52 rows on a shard. A test runs 800 days to hold that.

Jobs are unbounded, since every unnamed array is one. A row keeps 100 apart, and adds the rest to an entry for each submitter, so sums by lane and by submitter stay exact.
Dropping the smallest job would never admit a long job that arrives in small parts after the row has filled. So a new job inherits the rank of the one that it displaces, as in Space-Saving (Metwally, Agrawal and El Abbadi, 2005). The rank only orders jobs; a job's reported figure is never more than it was charged, and may be less if it was once displaced.

A row carries the serials of its lane and of the groups above it. A lane can die within the year and another team can get its name, and that team must not see the old jobs.

## Figures

One shard's year for 63 lanes, which is its part of 1,000, was read from an in-memory store:

| Jobs in each row | Stored | The owner's CPU for one report |
| --- | --- | --- |
| 5 | 0.8 MB | 10 to 28 ms |
| 100, the most | 15 MB | 130 to 260 ms, in steps of 32 KiB |

So 1,000 lanes on 4 shards each keep at most about 1 GB before replication and compression, with job names of 16 characters. A peer that owns 16 such shards needs seconds for a report, which is more than an ordinary call waits, so this call allows 15 s more. No real pool has been aged by a year.

On four real peers, one day of a million tasks in 1,000 lanes took 65 ms by lane and 95 ms by job. The sums still came to 1,000,000 tasks after all four peers had been killed.

## How exact the sums are

These details held when the manual was shortened for 0.9.0.

Sums by lane and submitter are exact. By job, the row `(other)` holds tasks of no job. If a lane has over 100 jobs in a day or a month, that row also holds parts of the smallest, so a job's own row may lack up to a hundredth of its lane's charges.

If a shard is out of reach, `usage` names it and exits with 1, and CSV of charges has no rows.
