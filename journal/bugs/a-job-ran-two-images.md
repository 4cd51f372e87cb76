# A job ran two images when its tag moved (N21)

**Found by.** It was known from reading.

**How it showed.** Two senders who began a job at once got different digests. So did a lane that joined a job later.

**Cause.** The digest was sought only among the lane's stored tasks, and no one place decided it.

**Fix.** Each request already opens its job at the job's home before it stores a task. From level 6 the record keeps the first digest for each name, and the gateway gives that to all the request's tasks. A lane that is new to a job takes the digest of the other lanes that its request names.

Refusing the second sender was not built. If the first one's tasks were never stored, it would be refused for ever.

The expected failure had sent one name to two lanes by two commands. Those are two jobs, and perhaps of two teams, so neither may choose the other's image. The test now names both lanes in its second request.

That left each lane's record to decide alone. So two senders who began a job in the same lanes could give them different images. A model tester also showed that a joining lane got the new image once the job's tasks with the old one had expired (recheck-store-15). A request for several lanes now first reads all their records. A name that none has is decided by the lowest lane that uses it, and the others then record that answer (`SharedImages`). Choosing among the answers of one round would have been shorter, but a joining lane's record would have kept the wrong digest for its later tasks.

**Cost.** A record keeps up to 16 names. Beginning a job with a tag in several lanes takes one more listing for each, and usually two more rounds of commits.

**Still open.** Two senders can still race for a job's 17th image, or if they begin it at once in different sets of lanes. No record is then common to both decisions. `soDoTwoWhoBeginItAtOnceInDifferentSetsOfLanes` is expected to fail.

**Tests.** `test_image_tags.py` failed before, as did `twoSendersWhoSawATagAtDifferentDigestsRunOneImage` and `twoSendersWhoBeginAJobInTwoLanesRunOneImage` in `FileStoriesTest`. `aLaneThatJoinsAJobKeepsItsImageForLaterTasks` covers the tester's case.

**Since level 7,** what stayed open here is ended or refused by [sealing jobs](../sealing-jobs.md).
