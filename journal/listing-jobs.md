# Listing jobs from an index

## The problem

A page of `GET /v1/jobs` held up to 10,000 jobs for each shard, and the gateway joined every shard's counts on its protocol thread. With 100,000 finished jobs and three open pages, other lanes waited 3 s. At 200,000, `allot job list` ran out of memory.

## The choices

Only the chosen design was built. The others were weighed by reading.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do the counts come from? | The shards, but only for the page's jobs. It is a second round, of about four reads for each job. | The record alone. Its tallies arrive only with a failure or a shard's last result, and lack running tasks, charges and times. Programs read all of those. |
| In what order? | By when the job began, which never changes. A home merges its states' rows in one turn. | Unfinished jobs first. A job that is extended or rerun during a listing would move behind the cursor and be missed. `allot job list` makes two passes for that order. |
| How is a lane chosen? | A row under the lane, and one under all lanes. | Only the first: with 1,000 lanes a page would take about 19,000 seeks. Only the second: a quiet lane's page would pass over everyone else's jobs. |
| Which states? | The three ends, one for open jobs, and one for a job that has ended by its record while a task may still run. Every query reads that last one. | The record's own five. `incomplete` comes and goes with each request, and a damaged job reads as `unknown` while its tasks run. |
| What serves while the index is built? | The listing by name, which level 6 needs anyway. Its pages are a tenth as large now. | An error. A full disk stops the building, and that is when an operator needs the list. |

A wrong first try wrote the index's mark on every shard at its first tick. That one extra commit changed the course of two stories about shares, which have no jobs. The mark is now written with a shard's first job.

## What it gives

`blackbox/old-pool`, on three stable peers that shared four cores with the client, while other work kept the machine's load at 75 to 130. These are single runs.

| Call | 100,000 jobs, just after they ran | 250,000 jobs |
| --- | --- | --- |
| A page of 100 | 106 ms | 57 ms |
| A page of one lane's | 46 ms | 27 ms |
| A page of 1,000 | 120 ms | 110 to 140 ms |
| Every page | 12 s, while another lane's tasks took 46 ms at the median and 134 at the 99th percentile, against 47 and 452 in the new pool before | |

A million jobs and a thousand polling clients were not tried. Nor was the cost of the index's deleted rows in a store that has run for weeks: a list of unfinished jobs passes over those that no compaction has dropped.

## A trial by a model that did not write it

Three real peers rolled from 0.8.0 with 13,500 jobs that had succeeded, failed or been cancelled, waited, or were incomplete. Lists over HTTP, by both releases' commands, by state and with a team's token had each job once in its true state. That held in the mixed pool, across `upgrade finish` with a peer killed at that moment, and after the restore of a backup from level 6. At the ends of 215 swarm seeds, the index's lists for each state were those that the listing by name gave.

## The protocol of jobs in detail

These details held when the manual was shortened for 0.9.0.

A home enters its older records once the pool is at level 7. Until all have, lists go by name, and read every job's counts.
