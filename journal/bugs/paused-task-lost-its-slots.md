# Two exclusive tasks ran on one peer after an outage (core-11)

**Found by.** A model tester of the core, on real peers.

**How it showed.** A stable peer was down for 16 s, so running tasks used up their allowance and were suspended. Afterwards two exclusive tasks ran at full speed on each peer, for as long as they lasted.

**Cause.** A worker gave the slots of any suspended task to new ones. That is sound only if the two can share the slots later, by being slowed.

**Fix.** A suspended task keeps its slots if it cannot be slowed, or has the whole peer. One whose command has ended, and that only waits to store its files, still frees them.

**Test.** `PausedSlotsStoriesTest`, which failed for GPU tasks, exclusive ones, and both at once.

**Cost.** Those slots idle for as long as the task's shard is out of reach.
