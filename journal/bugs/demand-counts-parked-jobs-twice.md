# `/v1/demand` counts a parked job's places several times (part of N27, open)

**Found by** reading, when the call was written.

**How it shows.** 3,000 jobs with `max_running` of 1 and tasks of two shapes ask for more than 3,000 places. It takes over 1 MiB of one lane's queues on a shard, so thousands of jobs. Earlier stories missed it, as each of their jobs had one queue.

**Cause.** Queues beyond that size are parked on disk, and only their sum is in memory. Each adds up to its job's whole limit, though a job has a queue for each shape and shard.

**What failed.** We had each poll read the parked queues, and report each with its job. The story then passed, and 25,000 such jobs asked for exactly 25,000 places. But their 49,390 parked queues held the peer's loop for 0.2 to 0.9 s at each poll, on busy cores and with the simulator's store in memory, and made an answer of 1.3 MB. That grows with the jobs, and the metric polls without being asked, so a large lane would get its owners suspected. We left it out. A stored count for each job would not know of the job's other shards.

**Not a bug.** `--no-suspend` tasks beyond their lane's sure share count in full. They do wait only for machines, as that share grows with the pool.

**Test.** `DemandStoriesTest.limitedJobsThatAreParkedAskOnlyForTheirPlaces` is expected to fail.
