# A shard opened, and was saved, in one step (Q39 in part, steps-1)

**Found by** profiling a simulated fleet, and then by a test of growth.

**How it showed.** A new owner read a shard's whole journal, rebuilt every claim and wrote a snapshot of them, all in one turn. That took 25 to 46 ms for 5,600 claims, and an owner is passed over after 60 ms. Every later snapshot was one step too.

**Cause.** Nothing but the pool's slots bounds a shard's claims, or the queues that they keep in memory.

**Fix.** `ShardOpening` reads 256 KiB, or restores 1,000 queues and claims, in each turn. Timers of the half-built state wait until it is whole.

A snapshot of over 500 entries is now written a page with each batch, while the old journal goes on (`PagedSnapshot`). What changes after its page goes in a later page, and the record after the snapshot strikes out what has ended. 0.9.0 reads such a journal rightly, so claims are paged at level 7. Queues are paged from level 8 on.

**What the test then showed.** Runs that began together were topped up together, in a record of 1.7 MB for 16,000. A batch now takes about 1,000 top-ups, and the rest follow commit by commit. A limit for each tick was not built, as it would let the runs of a large shard use up their allowance.

**What a tester then showed.** A model tester of the core ran 6,000 jobs with long lists of hosts. Each top-up wrote its queue's row too, so a batch passed 2 MiB, and finished a whole snapshot at once. A top-up now leaves the row out, and a large queue counts as several entries of a page. `StepSizeStoriesTest.manyJobsWithLongListsOfHostsRunAndAreToppedUp` had a step of 20 MB without that.

**What is left.** The last step of an opening still walks the claims in memory. With 40,000 of them on four shared cores, one sound peer was still passed over in each of two runs. The removal of a lane, the first write after a restore, and a batch that starts or ends 2 MiB of queues finish a snapshot in one step.

**Tests.** `FleetViewStoriesTest.aShardOpensAndIsSavedInStepsOfBoundedSize`, which was an expected failure at 4,000 claims, and now has 16,000. `JournalTest` reopens the journal after each of 150 random batches. The swarm's shards are too small for pages, so 150 seeds were run once with pages of two entries, and none failed.
