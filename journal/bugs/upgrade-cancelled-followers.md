# The upgrade from 0.6.0 cancelled waiting followers (levels-1)

**Found by.** A model tester of upgrades.

**How it showed.** A task followed two jobs, of which one had succeeded and expired. After the upgrade it was cancelled, as "the pool no longer knows how all of that ended".

**Cause.** The import made that job's record with no followers. Its shards reported the expiry at once, and the record was deleted before the follower's shard had asked for it again.

| Option | Outcome |
| --- | --- |
| Let an old follower pass a job that has no record | Not built. The job might have failed, or been lost in a forced recovery. |
| Ask every shard for its followers during the import | Not built. It needs a new message, and such a pool starts at level 5. |
| Keep the jobs that 0.6.0 had marked as awaited | Built. |

**Fix.** Such a record is dated a day ahead, and does not expire before that if it has succeeded. That changes no format.

**Cost.** If its name is used again within that day, the old job is extended. A follower whose own shard stays down for over a day after the upgrade is still cancelled.

**Test.** `aFollowerOfAnExpiredJobStillRuns`, in `OldJobStoriesTest`, which opens disks that 0.6.0's own code wrote. It failed before.
