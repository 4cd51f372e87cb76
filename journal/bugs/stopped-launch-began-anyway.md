# A command began although it had been killed or frozen in its launch (core-10, core-8)

**Found by** a model tester of the core.

**How it showed.** A peer's disk hung while it prepared 30 tasks. The pool removed the peer, and the tasks succeeded elsewhere. When the disk answered, the old attempts ran for some milliseconds, and their shells emptied six or seven finished files. After a shorter hang, a task of 2 s was charged nothing, and passed a time limit of 1 s.

**Cause.** `CommandRun` asked whether the run was still wanted before it took a cell, and never after. All the steps that can block lay between that question and the start. For the same reason, only a suspension before that question was taken out of the wait for the launch. A later one was subtracted twice, by the runner and by the worker's clock.

**Fix.** The run asks again after its last use of the disk. It waits there while it is frozen, and does not begin if it was killed or told to end. `RunTimes` hears of each freeze and thaw itself, so it no longer matters where the run's thread then stands.

**Tests.** `HungDiskTest.aTaskThatIsStoppedInItsLaunchNeverBegins` and `aTaskThatIsFrozenInItsLaunchWaitsAndIsNotHeldUpMeanwhile`. The first form of the former passed on the old code, as the kill often beats the command to its file. It now also asks whether a process was started.

**Left.** A peer that is itself paused just after that question cannot know that it was removed.
