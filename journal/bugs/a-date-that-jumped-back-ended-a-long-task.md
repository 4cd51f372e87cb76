# A long task was not waited for after the date had jumped back (part of Q19)

**Found by.** It was a known issue of 0.9.0.

**How it showed.** In the simulator, every clock went back an hour, and a worker was then cut off for 30 s. Its at-most-once task, which had run for 110 s, was lost.

**Cause.** A run's age was the date less that of its grant. The shard's own age only bounded it from above, against a jump ahead.

**Fix.** The shard's age since the grant, less the worker's silence, now bounds it from below too.

**Test.** `AdoptionStoriesTest.itIsWaitedForThoughTheDateHasJumpedBack`, which was expected to fail. It was not tried on real peers.
