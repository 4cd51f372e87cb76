# An expired job came back at the upgrade (levels-5)

**Found by.** A model tester of upgrades.

**How it showed.** A new job under an expired job's name read as failed, though all its tasks had succeeded.

**Cause.** 0.6.0 hid an expired job while its shards deleted their counts one by one. The import made a record of what was left.

**Fix.** The import uses 0.6.0's own rule. A job gets a record only if it, or one of its other lanes, has a task or result left or is awaited. The shards then delete the other counts, as they do for any job with no record.

**Test.** `anExpiredJobStaysGone`, in `OldJobStoriesTest`, which opens disks that 0.6.0's own code wrote. It failed before.
