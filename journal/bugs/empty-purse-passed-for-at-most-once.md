# A task from an empty purse passed for one that runs at most once

**Found by** a model tester of the core, by reading.

**How it would show.** Such a task is ended for a stop, which is then called off. That counted as one of its three peer faults. Its shard goes by the task's own policy, so it still ran again.

**Cause.** `Execution.atMostOnce` asked whether the task had come with no allowance.

**Fix.** It asks the policy. The two uses that are about the allowance keep the old test.

**Test.** `TaskRunTest.aTaskFromAnEmptyPurseMayStillRunAgain`. It was not run on real peers.
