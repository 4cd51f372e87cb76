# A cancel went through every parked queue before it answered

**Found by** timing a close and a cancel after each load of [the bounded steps](../steps-of-bounded-size.md).

**How it showed.** A job whose 46,000 tasks each followed another job took 6 to 7 s to cancel on quiet cores. In the simulator, 20,000 queues on slow disks got a 503.

**Cause.** A cancel that takes over 3 s marks the rest and is answered. But parked queues come in pages of 100, and each page began that time anew.

**Fix.** A shard goes through parked queues for 2 s. The job's control, which the cancel then closes, ends the rest by a stored letter, and none of them can start without it. If another change gets to the control first, the cancel tries again. Without that, the story left three quarters of the tasks waiting. It needs level 8.

**What failed.** With 1 s, a cancel of 1,500 queues was answered with some still waiting, which `ManyJobsStoriesTest` forbids.

**What is left.** A rerun's cancel closes no control, as the rerun must take its rest later. It still goes through all its queues, which `aRerunOfVeryManyQueuesIsCancelledPromptly` shows as an expected failure.

**Test.** `StepSizeStoriesTest.aJobOfVeryManyQueuesIsCancelledPromptlyThoughItsShardThenMoves`.
