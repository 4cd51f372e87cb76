# A limited job left slots idle behind its first queues

Id: heavy-2. The fix for [limited jobs with many queues](a-limited-job-with-priorities-stopped-the-pool.md) caused it, so no release had it. A model tester of that fix found it.

**How it showed.** A job with `max_running: 1000` had 300 large tasks, each with its own begin time, and then 40 small ones. One large task ran, and no small one started on an idle worker.

**Cause.** Only the first 32 queues could get permits, and all of them waited for the one large worker. A job with items stopped in the same way once 128 queues had permits that they could not use.

**Fix.** The first four queues of each shape can get permits too, and 1,000 may hold unused ones.

**Cost.** A change may visit 1,400 queues. A job with items still waits once 1,000 of its queues on a shard hold permits that they cannot use, which takes a limit of over 1,000.

**Test.** `ItemOrderStoriesTest.smallTasksStartBehindManyQueuesThatWaitForALargePeer`, whose two cases failed before.

**What is left.** No queue gets a permit while 1,000 of the job's on a shard have ones that they cannot use (`LimitedQueues.MOST_PERMITTED`). 0.9.0 had no such bound. `UnkeptJobRulesStoriesTest.smallItemsStartBehindOverAThousandThatWaitForALargePeer` is expected to fail, and passes with 800.
