# SIGTERM missed processes that were being born

Id: tasks-8. A model tester of running commands found it.

**How it showed.** A script that was starting workers reached its time limit. Up to 80 of them got no SIGTERM, ran through the grace period, and died unsaved.

**Cause.** The peer listed the task's processes and then signalled them, while they went on forking.

**Fix.** It freezes the task, waits until the kernel says that all have stopped, signals them and thaws. Writing to `cgroup.freeze` alone is not enough, as that returns before they stop. It waits only 500 ms for a process that sleeps in the kernel.

**A wrong step.** The first version took SIGSTOP, on hosts with no freezer, to act at once, and gave up on any process after 500 ms. Its test failed once in a loaded run of CI: a process that waits for a CPU in the middle of a fork still gets its child.
The peer now reads the processes' states, and waits for as long as one is runnable. The grace period bounds that. On a loaded machine, side by side, the first version missed a process in 10 runs of 72, and this one in none of 614.

**Test.** `LifetimeTest.sigtermReachesProcessesThatAreBornAtThatMoment`, with the freezer and with SIGSTOP.
