# Other tasks ran beside an exclusive one after a restart with more slots (storm-7 of 0.9.0)

**Found by.** A model tester of the core under faults.

**How it showed.** The peer came back with 8 slots for 4, and gave out the other four.

**Cause.** Only a full peer kept others out.

**Fix.** While such a task stays, the peer has only the slots that it had.

**Test.** `PeerRoomTest.anExclusiveTaskOfAProcessWithFewerSlotsStillHasTheWholePeer`.
