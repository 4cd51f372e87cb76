# Charges are too high on crowded cores (N26)

**One of three causes is mended.** Several model testers saw short tasks pay for seconds, as 4.2 s for 0.4 s, when many peers shared few cores.

**The trace.** Three peers ran 864 tasks on three cores, beside a build and a test run. Each was one `bash` that printed the time and its wait for a CPU, from `/proc/PID/schedstat`. The median charge was 79 ms, and the 14 highest were 454 to 882 ms. In nine of those, the task's own wait for a CPU was over half of the charge. In the other five, most of it lay between the task's last line and its recorded end.

**Causes.**

1. A task at full speed pays for the time that it holds its slots, even if programs outside the pool take the cores. Taking the kernel's wait off the charge would give a discount to any task that starts more threads than it has slots. This stays.
2. A task's end is dated when its cell's first process reaps it. Both the exit and the reaping need a CPU, and the trace cannot tell them apart. `wait4` gives no time of death. This stays too, and `KernelLimitsTest.aTaskIsTimedToItsEndThoughItsCellsFirstProcessGetsNoCpu` is expected to fail.
3. The worker read its clock, and the runner read its own a little later, at the start. At the end the order was the reverse. A pause of the peer's thread between two such readings was charged to the task, and could fail it for its time limit. We found this by reading, and the trace shows no case of it.

**Fix of the third.** The runner tells the whole span that it knew of the run, and `TaskRun` counts whatever its own clock shows beyond that as the peer's delay.

**Test.** `TaskRunTest.aStallBetweenTheWorkerAndItsRunnerIsFreeAndFailsNoTimeLimit`.

**Not traced.** The reports of slowed sleepers that paid too little.

**What is left is a [limit by nature](../../docs/guarantees.md#limits-by-nature).** `KernelLimitsTest` now tests what is promised there, and has no expected failure.

**[Open again](../limits-that-were-bugs.md),** with its expected failure in `KernelLimitsTest`.
