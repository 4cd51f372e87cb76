# Long output was lost with its peer's disk (N5)

**Found by.** It was known from reading.

**How it shows.** `allot logs` has only the last 4 KiB once the task's peer is gone, unless that was a worker-only peer with a file store.

**Cause.** Only worker-only peers copy output to the store.

**Fix.** Every peer now copies a stream that its result cannot hold. Doing only that would have let a lane that prints much lose its collected files to the quota, and fill a local pool's disk. So copies have room of their own, which is a hundredth of the lane's quota, and a stable peer makes none beyond it. Its stop does not wait for a copy, or an outage of the store would hold up a roll.

A model tester broke the first version twice. A copy that did not fit made its peer call a nearly full store away for good (recheck-keep-1), so such a copy is now dropped. And each peer took the whole hundredth between two counts, and the excess was charged (recheck-keep-2), so these copies now have keys of their own and are never charged.

**Cost.** A task that prints over 4 KiB waits for one write to the store, for at most a second. If over four copies are under way, it does not wait. The store may hold 1 GiB more for each lane, by default, or that much for each peer that prints it within one minute.

**Still open.** Output is on one disk in a pool with no store, beyond that room, and until a late copy is made. A peer that restarts during an outage forgets the copies that it owes (recheck-keep-7), for which no fix was tried. `test_output_from_an_outage_outlasts_its_peer` is expected to fail. Copying it between peers would be a new feature. A stable peer also drops a copy for good if its one write fails, which was seen twice on real peers. The mend of recheck-keep-1 caused that, and `SweepFaultsTest` has an expected failure for it.

**Tests.** `test_output_outlasts_its_peer`, on real peers, failed before. `FileStoreTest.aStablePeersOutputIsBoundedAndTakesNoRoomFromFiles` holds the bound.
