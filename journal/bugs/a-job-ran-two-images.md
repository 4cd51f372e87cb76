# A job ran two images when its tag moved (N21)

**Found by.** It was known from reading.

**How it showed.** Two senders who began a job at once got different digests. So did a lane that joined a job later.

**Cause.** The digest was sought only among the lane's stored tasks, and no one place decided it.

**Fix.** Each request already opens its job at the job's home before it stores a task. From level 6 the record keeps the first digest for each name, and the gateway gives that to all the request's tasks. A lane that is new to a job takes the digest of the other lanes that its request names.

Refusing the second sender was not built. If the first one's tasks were never stored, it would be refused for ever.

The expected failure had sent one name to two lanes by two commands. Those are two jobs, and perhaps of two teams, so neither may choose the other's image. The test now names both lanes in its second request.

**Cost.** A record keeps up to 16 names. Beginning a job in several lanes takes one more listing for each.

**Still open.** If two senders begin a job in the same several lanes at once, each lane has one image, but two lanes may differ. The same race remains for a job's 17th image. A model tester also showed that a joining lane gets the new image if the job's earlier tasks with the old one have expired (recheck-store-15). The cause is the same, as each lane's record decides alone.

**Tests.** `FileStoriesTest.twoSendersWhoSawATagAtDifferentDigestsRunOneImage` and `test_image_tags.py` failed before. `twoSendersWhoBeginAJobInTwoLanesRunOneImage` is expected to fail.
