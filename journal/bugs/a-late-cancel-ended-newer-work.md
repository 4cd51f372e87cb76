# A late cancel with no revision ended newer work (Q23 of 0.9.0)

It was a known issue.

**How it showed.** A peer was cut off during a cancel over plain HTTP. Its caller cancelled elsewhere and reran the job. The peer came back, and cancelled the rerun.

**Cause.** Only a revision dated a call.

**Fix.** A call's arrival dates it too. If its read of the job comes over 250 ms later and finds a job that may be newer, it fails with 503, which only a caller that still waits repeats. After 2 s, so does one that finds newer tasks, or would undo a change.

**A wrong guess.** The 2 s alone, which a revision allows a live sender, seemed enough. The story stalls for less.

**Cost.** During a failover, a call with no revision can get a needless 503.

**What is left.** A call that is held up before the peer reads it, by a proxy that hides its caller's hanging up, has the same bytes at the same moment as a new one. No fix is possible but to demand a revision, which would break every plain caller.

**Test.** `LateJobChangeStoriesTest.andOneThatNamesNoRevision`, which failed before.
