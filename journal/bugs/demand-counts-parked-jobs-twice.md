# `/v1/demand` counts a parked job's places several times (part of N27, open)

**Found by** reading, when the call was written.

**How it shows.** 3,000 jobs with `max_running` of 1 and tasks of two shapes ask for more than 3,000 places. It takes over 1 MiB of one lane's queues on a shard, so thousands of jobs. Earlier stories missed it, as each of their jobs had one queue.

**Cause.** Queues beyond that size are parked on disk, and only their sum is in memory. Each adds up to its job's whole limit, though a job has a queue for each shape and shard.

**No fix was built.** Reading the parked queues for each poll would decode them all on the peer's loop, which parking exists to prevent. A stored count for each job would not know of the job's other shards.

**Not a bug.** `--no-suspend` tasks beyond their lane's sure share count in full. They do wait only for machines, as that share grows with the pool.

**Test.** `DemandStoriesTest.limitedJobsThatAreParkedAskOnlyForTheirPlaces` is expected to fail.
