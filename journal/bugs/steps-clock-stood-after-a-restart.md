# A job's clock stood after a restart, for as long as it had been slowed (phase-2, in the fixes of 0.9.0)

**Found by.** A model that tested these fixes, before any release.

**How it showed.** A step's time limit did not end it.

**Cause.** The run's new clock began at 0, and all the time that slowing had ever cost was taken from it.

**Fix.** Only what slowing has cost since the clock began is left out.

**Test.** `OwnClockTest.slowedTimeIsLeftOutWithoutGoingBack`.
