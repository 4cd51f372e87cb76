# A cap that is changed in a split is passed, or stops its lane (core-4, core-5)

**Open.** No fix was tried.

**Found by.** A model tester of the core, on real peers.

**How it shows.** A lane with `cap: 6` and `suspend: false` runs six tasks, all of one shard. Split off that shard's replicas, send more tasks, and lower the cap to 5. Then 11 run at once, all on the larger side (core-4).
Or split off the shard `lane id % shards`, which holds none of the lane's tasks, and raise the cap. The lane starts nothing more, and `why` does not name the shard (core-5).

**Cause.** A change voids the old permits everywhere, and one fixed shard mints all the new ones (`ShardLedgers`), whether or not it is in reach. `Permits.usable` waits only for the shards in reach to cover their running tasks.

**Idea.** Keep the currency, and mint or retire only the difference. Then a shard that is away keeps what it had, and nobody loses theirs.

**Tests.** Both of `CapsInASplitStoriesTest`.
