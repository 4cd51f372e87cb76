# Ctrl-C on `submit --wait` made the task fail

Id: tasks-11. A model tester of running commands found it.

**How it showed.** A task that needs 4 s and prints 20 MB failed at its limit of 30 s, once its client had gone.

**Cause.** The peer holds a task back for a minute after its reader last asked, and that counted toward the time limit.

**Fix.** The limit leaves out up to 65 s of waiting for a reader, in each attempt. That covers a client that was killed, too. More would let a slow reader lift its lane's time limit. The wait is
still charged, as the task holds its slots.

**Tests.** `TaskRunTest.theTimeLimitLeavesOutAWaitForAReaderWhichIsStillCharged` and `OutputTest.aReaderThatHasGoneHoldsTheCommandOnlyForItsLease`.
