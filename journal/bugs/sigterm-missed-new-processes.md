# SIGTERM missed processes that were being born

Id: tasks-8. A model tester of running commands found it.

**How it showed.** A script that was starting workers reached its time limit. Up to 80 of them got no SIGTERM, ran through the grace period, and died unsaved.

**Cause.** The peer listed the task's processes and then signalled them, while they went on forking.

**Fix.** It freezes the task, waits until the kernel says that all have stopped, signals them and thaws. Writing to `cgroup.freeze` alone is not enough, as that returns before they stop. It waits 500 ms at most, for a process that is stuck in the kernel.

**Test.** `LifetimeTest.sigtermReachesProcessesThatAreBornAtThatMoment`, with the freezer and with SIGSTOP.
