# A test of shares after a lost shard failed by chance

**Found by** `FrozenHoldingsTest`, after the fix of a lane that raised its own limit. One lane was 6.7% over its share in the 5 s that began 15 s after the crash, where 5% was allowed.

**Wrong guess.** The fix looked guilty, as the commit before it passed. So we ran 32 worlds on each. The worst lane was off by 1.4 to 5.3% before the fix, with a median of 3.0, and by 1.2 to 5.0% after it, with a median of 2.7.

**Cause.** The test was wrong. Just after a crash, a lane that lost more than the others is paid back at their cost, as it should be. With four shards, about one change of timing in seven would have failed it.

**Fix.** From the same moment, the first 5 s must now use 98% of the live slots, and the first 20 s must leave each lane within 4%. The same 32 worlds gave 0.6 to 2.5%. The later window keeps its 5% over 5 s, and all four wrong mints are still caught.
