# A rank that closed its input held up the others

Id: ranks-17 of 0.9.0. A model tester of the workers found it.

**How it showed.** In `srun -n2 prog <input`, rank 1 closed its input and waited for rank 0, which got under 400 KB of 3 MB, and then nothing.

**Cause.** `EntryStreams.write` took nothing once the pipe was closed. That rank's unread bytes stayed at their limit, so the step read no more for any rank.

**Fix.** Input to a closed pipe is dropped, and counts as taken.

**Test.** `StepStreamsTest.aRankThatClosesItsInputHoldsUpNoOther`, which ran out of time before.
