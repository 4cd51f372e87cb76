# A leftover put a finished task over its time limit (phase-7, in the fixes of 0.9.0)

**Found by.** A model that tested these fixes, before any release.

**How it showed.** A task with `--kill-leftovers` exited with 0 after 4.4 s of its 5, left a process, and got 124.

**Cause.** Such leftovers now [have a second](a-jobs-tee-lost-its-last-lines.md). It counted toward the limit, and a SIGTERM that reached only them counted as having stopped the task.

**Fix.** Once the main process has ended, such a task gets no SIGTERM, for whatever cause. That second is still charged, but is outside the limit.

**Test.** `PhaseTest.aStopThatFindsOnlyWaivedLeftoversDoesNotCountAndNorDoesTheirTime`.
