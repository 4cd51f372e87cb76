# One read error at the start erased a sound peer's membership

Id: ops-3. A model tester of the operator's tools found it, after one of storage had suspected it.

**How it showed.** One read of `state/membership` failed with EIO. The peer drew a new id and overwrote its vote. On all three peers, the pool was gone.

**Cause.** Every error counted as damage.

**Fix.** On an error that is not damage, the peer says so and reads again each second. Meanwhile it answers no peer, and refuses `init` and `recover`. A file that stays unreadable
on a disk that works is damage, as in the store.

**Test.** `RecoveryTest.aReadErrorThatPassesCostsNoDiskItsVote`.
