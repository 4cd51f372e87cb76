# A follower from 0.6.0 ran though its job had gained a lane (levels-2)

**Found by.** A model tester of upgrades.

**How it showed.** The job had failed in its new lane, and the follower started after the upgrade.

**Cause.** 0.6.0 kept the number of lanes in the queue's key, which nothing read any more.

**Fix.** A queue takes the number from there when it asks the job's home. It still accepts a verdict on the wait as 0.7.0 sent it, or the followers of a pool that 0.7.0 has imported would wait for ever. Those followers are not asked again, so they keep the bug until they end.

**Test.** `aFollowerOfAJobThatHasGainedALaneIsCancelled`, in `OldJobStoriesTest`, which opens disks that 0.6.0's own code wrote. It failed before.
