# A restart cut the grace period of a time limit to a second (phase-1, in the fixes of 0.9.0)

**Found by.** A model that tested these fixes, before any release.

**How it showed.** A Slurm job's script had died of its SIGTERM, and its program was saving. After `allot restart` the checkpoint had 33 of 76 lines.

**Cause.** The [fix that keeps such a run](crash-in-a-grace-period-repeated-the-task.md) told only the worker of the stop. The runner took the saving processes for leftovers. The simulated runner has no leftovers, so the story passed.

**Fix.** The runner saves that it has sent SIGTERM, and sends no second one. If the crash came before the first, the heir sends it.

**Test.** `KeptRunTest.processesThatHaveHadSigtermGoOnSavingAndGetNoSecond`.
