# A step's limits counted the time for which its job stood still

Id: ranks-4 of 0.9.0. A model tester of the workers found it.

**How it showed.** `srun --time=1` killed a step that needed 45 s, after a cut of 35 s. A slowed step was killed after 5 s of CPU.

**Cause.** `RunningStep` read the machine's clock. So did its wait after SIGTERM, its 2 s for a rank's leftovers, and the 45 s for which `RankLink` dials.

**Fix.** All four read [the run's own clock](../run-phase-and-clock.md), less the time that slowing has cost.

**Test.** `StepStreamsTest.aFreezeDoesNotUseUpTheTimeOfAFilterThatARankLeaves`, which fails with the machine's clock. The shortest time limit is a minute, so only the tester's script tries that.

**The fix had a bug** (phase-2, from a model tester of these fixes). After a restart of its peer, that clock stood for as long as the job had ever been slowed. It never goes back, and began at 0, while a recovered run's lost time put its true value below 0. It now begins at its true value. `UnslowedClockTest` failed before.
