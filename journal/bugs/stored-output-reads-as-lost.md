# A worker's stored output read as lost (repairs-6)

**Found by.** A model tester of repairs and restores.

**How it showed.** A worker had left. Its output was said to be lost while the store was away, after its lane's name was listed again, and for a first attempt that printed little.

**Cause.** Any failure to read the store's copy fell back on the result's tail. The copy was sought in the lane that now had the path. A short stream was not copied, as a result would hold it, but only the last attempt gives one.

**Fix.** A store that is away gives `unavailable`. The copy is sought in each lane that has had the path, under the task's own id. Short streams are copied too if the task may run again.

**Cost.** Such an attempt makes two small writes on a worker-only peer.

**Test.** `TaskEndTest.evenShortOutputIsKeptOfAnAttemptThatMayNotGiveTheResult` and `FileStoreTest.aWorkersOutputStaysForAsLongAsItsResult`. `test_output_that_the_store_may_have_is_not_called_lost` shows the outage.
