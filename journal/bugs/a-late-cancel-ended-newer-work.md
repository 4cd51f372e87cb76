# A late cancel with no revision ended newer work (Q23 of 0.9.0)

It was a known issue.

**How it showed.** A peer was cut off during a cancel over plain HTTP. Its caller cancelled elsewhere and reran the job. The peer came back, and cancelled the rerun.

**Cause.** Only a revision dated a call.

**Fix.** A call's arrival dates it too. If its read of the job comes over 250 ms later and finds a job that may be newer, it fails with 503, which only a caller that still waits repeats. After 2 s, so does one that finds newer tasks, or would undo a change.

**A wrong guess.** The 2 s alone, which a revision allows a live sender, seemed enough. The story stalls for less.

**Cost.** During a failover, a call with no revision can get a needless 503.

**Held by a proxy.** Such a call has the same bytes at the same moment as a new one, so the pool cannot tell them apart. But it can tell where that matters. If its caller has repeated it and then rerun the job, the job has a cancel and a later rerun. A cancel with no revision now gets 412 in just that state. That costs a plain caller who means it a read of the revision. `JobModelTest` met it in 2 of 100 seeds, and now names one, as our clients do.

A redirect to the same call with a revision would need no change in a caller that follows it, as only one who still waits can. It was not built, as `curl -f` without `-L` would take the redirect for a success.

**What is left.** If nobody repeats the call, the pool has no trace of it. A first cancel that was held up and a first cancel that is new are then the same history, so refusing one refuses every plain cancel.

**Test.** `LateJobChangeStoriesTest.andOneThatNamesNoRevision` and `evenIfAProxyHeldItUntilThen`.
