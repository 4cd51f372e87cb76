# A drain kept a full disk in every shard (seats-5)

**Found by.** A model tester of replication, on real peers.

**How it showed.** One of three peers came back empty on a nearly full disk. The operator drained it and added two peers, and the pool went on refusing tasks.

**Cause.** `ReplicaPlacement` took a peer for sidelined only if it was unfit and up. A draining one keeps its seat until the set is whole, and a set with a full disk never becomes whole. SIGTERM did the same.

**Fix.** The planner knows of each peer whether it is sidelined and whether it has room, whatever its state. A sidelined peer loses its seat by one rule. One that has room and the only whole copy stays, also if it drains. A dropped replica must still be sealed, so no write can be lost by this.

**Cost.** None known.

**Test.** `RepairStoriesTest.aPeerThatLeavesWithNoRoomForItsCopiesGivesUpItsSeats`, for a drain and for SIGTERM.
