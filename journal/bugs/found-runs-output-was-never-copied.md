# The output of a run that ended during its peer's start was never copied

**Found by.** Reading, while we built [second copies](../second-copies-of-output.md).

**Cause.** A peer resumes the runs of its last process before it has connected its file store. Only a task with files waited for that. Any other that was reported in between found no store, so its long output was neither copied nor owed. We did not try it on real peers, where the moment is short.

**Fix.** Every run that was found waits with its report until the peer has said where output goes.

**Test.** `KeptRunTest.theOutputOfARunThatEndsBeforeItsPeerHasFullyStartedIsCopiedToo`, which fails without the wait.
