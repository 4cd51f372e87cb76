# A peer of 0.7.0 refused the new command line's recovery

A model tester of the mends of stops left this as a lead.

**Cause.** The mend for late changes has a recovery name the peer and the epoch that it is meant for. A peer of 0.7.0 refuses unknown fields. So a pool that lost its quorum in the middle of a roll could not be recovered from a machine that had the new release, if an old peer answered.

**Fix.** The client then repeats the call without those fields. A drain needs no such step, as an old peer does not read its body.

**Cost.** An old peer that is paused can still carry out a recovery late, as in 0.7.0.

**Test.** `ChangeTest.aPeerOfTheReleaseBeforeStillTakesARecovery`.
