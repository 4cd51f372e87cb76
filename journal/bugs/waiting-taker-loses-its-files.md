# A waiting task lost the files that it was to take (files-2, files-3)

**Found by.** A model tester of files.

**How it showed.** Results expired during a long outage of the store, or when the retention was shortened. Their follower then failed.

**Cause.** A job was pinned only once it was half the retention old, and only if the store served then.

**Fix.** A small job that has ended is pinned as its taker is accepted. The sweeper pins any other within about a minute of its end, and at every sweep. While the store is away it holds pins in memory. A worker waits 10 s for such a pin before it fails a task.

**Cost.** The sweeper lists unfinished tasks more often, for at most a fiftieth of the time for each lane. A follower still fails, with the cause, if the store is away for a whole retention and the sweeper also changes in that time.

**What else was tried.** Shards could keep a row for each expired result of a job that has takers. That would close the last gap, but needs a second mechanism beside the pins that are already stored. It was not built.

**Test.** `JobOutputsTest.aJobIsPinnedHoweverYoungItIs` and `resultsThatExpireWhileTheStoreIsAwayArePinnedOnceItIsBack`.
