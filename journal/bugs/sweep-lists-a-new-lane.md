# A sweep took a new lane's tasks for a removed lane's (repairs-5)

**Found by.** A model tester of repairs and restores.

**How it showed.** A removed lane's name was listed again during a sweep. Its waiting tasks lost their inputs.

**Cause.** Objects are listed by identity, but tasks by path.

**Fix.** After its listings, a sweep reads the latest view, and stops if the lane has another path. A lane never gets a path back, so one look is enough.

**Test.** `SweepFaultsTest.aLaneWhoseNamePassesOnDuringASweepKeepsItsFiles`.
