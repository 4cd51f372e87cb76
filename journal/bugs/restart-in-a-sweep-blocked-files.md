# A restart during a sweep blocked files for 17 minutes (warden-6 of 0.9.0)

**Found by.** A model tester of the operator's tools and the file store.

**How it showed.** `allot restart` stopped the peer that was deleting an expired folder. The store then refused that folder, and held results that collected one of its files.

**Cause.** The peer left its list of doomed keys behind, and a successor must leave such a list until S3 would refuse its deletions as too old.

**Fix.** A peer that exits begins no further deletion, and waits up to 5 s for the others and for the list's withdrawal (`SweepExit`). An interrupt would have left one deletion in doubt. A peer that is killed still leaves its list.

On crowded cores the tester's folder was then taken after 77 s, where the script allows 60. Probably the next sweeper was deleting the rest of it, as files are refused while a sweep is at work on them.

**Test.** `SweepFaultsTest.aPeerThatLeavesInASweepWithdrawsItsList`. `aPeerThatIsKilledInASweepBlocksNoResend` is expected to fail.
