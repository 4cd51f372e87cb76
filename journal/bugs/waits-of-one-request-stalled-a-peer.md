# The waits of one request stalled a peer (tenants-7)

**Found by.** A model tester of what one team can do to others.

**How it showed.** 9,000 tasks followed 90 jobs of 30 lanes each. The peer stalled for over 40 s and was removed, and another team lost a task.

**Cause.** Limits counted names, and each name stands for a job in each of its lanes. The 24 million waits were worked out in one turn of the loop.

**Fix.** Waits are counted as they are expanded, in steps of 10,000. A task may have 10,000, and a request a million beyond its names; more gets 400. They also count toward a task's cost, which sizes the pieces and paces the shards. Sharing one list among tasks would not have been enough, as each task carries its waits to its shard. The lanes of one job now share the search for its siblings, which was cubic in their number.

**Cost.** Such a request must be split.

**Test.** `TeamBordersStoriesTest.aRequestWhoseWaitsExpandTooFarIsRefused`.
