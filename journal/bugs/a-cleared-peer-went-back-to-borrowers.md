# A cleared peer went back to borrowers (N75, Q58 of 0.9.0)

**Found by** a model tester of evictions, with disks that took 900 ms to sync.

**How it showed.** 40 tasks were evicted where 24 were enough.

**Cause.** A shard whose log stalls tells of no task that could start, so its lane gave up the peers that it had just cleared.

**Fix.** A peer that is being cleared stays reserved while its lane has any task waiting, for up to 5 s after its last price.

**What failed.** We first kept every reservation while none of the lane's tasks could start. That changed nothing, as the shards stall one at a time, and the lane then wants only as many peers as it sees tasks.

**Test.** `LostSharesStoriesTest.clearedMachinesWaitForAShardWhoseDisksStall` was an expected failure.
