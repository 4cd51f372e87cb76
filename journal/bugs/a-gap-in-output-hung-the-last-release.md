# A gap in a task's output hung 0.9.0 after going back (caused by the mend of steward-6)

**Found by.** A model tester of runs, by reading. We then showed it on a pool at level 7: a worker of this release recovered a task whose output file was gone, crashed, and came back as 0.9.0.

**How it showed.** The task had no result a minute after it should have ended.

**Cause.** A file with a gap has a state that 0.9.0 does not know. It reads such a file for ever, as in [core-10](ended-output-file-hung-its-heir.md).

**Fix.** Before a stream can get a gap, its run is barred with a value that this release ignores. 0.9.0 takes any value for a bar, so it ends the run and the task starts again, as it does itself after a failed write. Holding gaps back until level 8 would have brought back steward-6 during a roll. A layout that 0.9.0 can read would have had it serve zeros for the gap.

**Test.** `KeptRunTest.aRunWhoseOutputHasAGapGoesOnButNotInTheLastRelease`.

**What is left.** 0.9.0 ignores a bar once a run's end is saved. In that moment it hangs on any long output, by its own core-10.
