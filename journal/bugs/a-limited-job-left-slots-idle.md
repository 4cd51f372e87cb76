# A limited job left slots idle behind its first queues

Id: heavy-2. The fix for [limited jobs with many queues](a-limited-job-with-priorities-stopped-the-pool.md) caused it, so no release had it. A model tester of that fix found it.

**How it showed.** A job with `max_running: 1000` had 300 large tasks, each with its own begin time, and then 40 small ones. One large task ran, and no small one started on an idle worker.

**Cause.** Only the first 32 queues could get permits, and all of them waited for the one large worker. A job with items stopped in the same way once 128 queues had permits that they could not use.

**Fix.** The first four queues of each shape can get permits too, and a queue keeps its permits when it is no longer among the first.

**What failed.** The first fix let 1,000 queues hold unused permits, and visited them all with each change. The tester showed the same stall with 6,000.

**Tests.** `ItemOrderStoriesTest.smallTasksStartBehindManyQueuesThatWaitForALargePeer`, whose two cases failed before.
`UnkeptJobRulesStoriesTest.smallItemsStartBehindOverAThousandThatWaitForALargePeer` failed with the first fix.

**A third form.** The control of the tester's second script, with 6,000 large tasks in one queue, stalled too. A shard asked permits only for the tasks that it had on the heap. It now reads on behind the last that has one (`soDoThoseBehindThousandsInOneQueue`).
