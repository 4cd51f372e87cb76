# A drain dropped output beside a sound store (steward-11 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** A stable peer logged `drained; exiting`, and half of ten outputs were gone. Their lane used 2% of its quota.

**Cause.** A stable peer's copies may take a hundredth of the quota, and an exit passed over copies that lacked room.

**Fix.** From the start of a drain, its copies may use the whole quota, and the drain of any peer waits for every copy. The peer's log names a task and the cause. Failing the drain instead was rejected, as a service manager would start the peer again and so call the drain off.

**Test.** `StoredOutputTest.aStablePeerThatDrainsUsesTheWholeQuotaAndWaitsForWhatStillLacksRoom`.

**Cost and limits.** A drain now waits for a store that is away, or for a lane that has filled its quota. `--within` bounds that, as it does for tasks.
