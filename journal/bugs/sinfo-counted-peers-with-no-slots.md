# `sinfo` counted peers with no slots as idle nodes

A model tester of a day's work saw it in 0.9.0, with stable peers that had `--slots 0`.

**Fix.** A peer that can run nothing is no node, as Slurm's controller is none.

**Test.** `StandInPoolTest.aPeerWithNoSlotsIsNoNode`.
