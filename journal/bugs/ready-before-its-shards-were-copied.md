# A peer was ready before its shards were copied

Id: ops-1. A model tester of the operator's tools found it.

**How it showed.** Three disks were replaced in turn, each after `/readyz` of the one before. That came with 6 to 14% copied, and 45 of 64 shards lost their history.

**Cause.** Readiness asked only about membership.

**Fix.** A peer that has joined is ready once no shard is being copied with fewer than three whole replicas. It looks at all shards, as in a larger pool the lost copies are made on other peers.
It then stays ready, or each failure would take every peer out of a load balancer. A shard that waits for an operator does not count, for the same reason.

**Cost.** A peer on an empty folder is ready later, by the time that the copy takes.

**Test.** `ReplacedDiskStoriesTest.disksCanBeEmptiedInTurnAsSoonAsEachPeerHasCaughtUp`.
