# A waiting task lost the files that it was to take (files-2, files-3)

**Found by.** A model tester of files.

**How it showed.** Results expired during a long outage of the store, or when the retention was shortened. Their follower then failed.

**Cause.** A job was pinned only once it was half the retention old, and only if the store served then.

**Fix.** A small job that has ended is pinned as its taker is accepted. The sweeper pins any other within about a minute of its end, and at every sweep. While the store is away it holds pins on its own disk. A worker waits 10 s for such a pin before it fails a task.

At first those pins were only in memory, so a restart lost them. Now the peer writes them to the store even if another has become the sweeper, and that one deletes nothing in the lane for up to a day while a pin is missing.

That still left them on one disk. So each peer that keeps shard 0 now probes the store once a minute, and holds the same pins while it is away. That probe at first wrote, which shut a full store that could still be read (recheck-keep-4). It now only reads.

**Cost.** During an outage four peers list the tasks in place of one. The sweeper lists unfinished tasks more often, for at most a fiftieth of the time for each lane.

**Still open.** A follower fails, with the cause, if the store is away until its job's results expire, and no peer that held their pin reaches the store when the follower starts. That is one peer if the store was full or only the sweeper had lost it, and else all that kept shard 0. `aPeerThatStandsByHoldsPinsForAFullStoreToo` is expected to fail.

**What else was considered.** Shards could keep a row for each expired result of a job that has takers. That would close the last gap, but needs a second mechanism beside the pins that are already stored. Shards could also stop all expiry while the store is away, but then its outage would fill their disks. Neither was built.

**Tests.** In `JobOutputsTest`, `aJobIsPinnedHoweverYoungItIs`, `resultsThatExpireWhileTheStoreIsAwayArePinnedOnceItIsBack`, `aSweeperThatRestartsDuringAnOutageKeepsItsPins` and `anotherSweeperDeletesNothingWhileThosePinsMayStillCome`. `aSweeperThatLosesItsDiskDuringAnOutageLosesNoPins` was expected to fail, and now runs a peer that stands by.

## The end of files-2 and recheck-store-19

From level 7 [the shards keep the list](../expired-results-leave-rows.md), so it needs no store and goes back in time with them. Both expected failures in `JobOutputsTest` are ordinary tests now.
