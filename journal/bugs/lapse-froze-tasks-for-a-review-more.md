# A peer that woke in touch kept its tasks frozen for half a second (Q61 of 0.9.0)

**Found by.** The fault swarm, in seed 715295.

**How it showed.** A `--no-suspend` task was suspended by a peer that was in touch.

**Cause.** The worker paused every run for one review after a lapse, only so that their clocks would note it.

**Fix.** It tells the clocks of the lapse, and renews the lease in the same turn. Being in touch rests on evidence that is dated no later than its sending, so held messages cannot prove it.

**Test.** `TaskRunTest.aRunGoesOnAfterALapseWithoutBeingSuspended`.
