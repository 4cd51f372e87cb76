# A peer with no slots said that its launcher was gone

**Found by.** A model that read the logs of stable peers which had joined again.

**Cause.** Each worker rehearses a launch after a time out of touch, to learn how quick it is. So a peer with `--slots 0` made a launcher, which has no cgroups there. By reading, the lease then kills that launcher where it would freeze another, and the next rehearsal finds it gone.

**Fix.** Such a peer answers a rehearsal at once, and makes no launcher.

**Test.** `PreparedTest.aPeerWithNoSlotsStartsNoProcessToRehearse`.
