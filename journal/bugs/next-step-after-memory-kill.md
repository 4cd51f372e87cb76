# A script went on after a step was killed for memory

Ids: tasks-18, and N20 for what is left. A model tester of running commands found it.

**How it showed.** Under cgroup v1, `dd ... bs=300M; touch done` with a limit of 64 MiB ended with 137, and had marked its work as done.

**Cause.** Version 1 kills one process, and the peer looked only every 100 ms.

**Fix.** The kernel signals an event before it kills. The run's thread now waits on that too, and freezes the task at once. The victim must first free its memory, which takes longer.

`oom_kill_disable` was the tester's idea. It makes only page faults wait: [memory-ceiling.md](../memory-ceiling.md) saw `dd` get "Bad address" under it, and the script would go on with no event at all.

**Left.** It is a race, which a stalled peer loses. At a load of 90 on 32 cores the script won 5 runs of 239, and 1 of 337 if it slept for 30 ms first. So the test, which at first allowed no loss with that sleep, has no sleep. It first allowed 9 losses in 20, and now 6 in 60; at a load of 75 to 110 it lost 2 of 240. Version 1 has no way to kill a group whole; version 2 does it in the kernel. A refused fork also returns before the peer hears of it.

We looked for an exact way a second time, and found none. A small process that waits for the event would still win when the peer is stalled, but it would be in the same race, and cost a process for each cell. Asking the peer at each fork, through seccomp, would be exact for processes, and would stop every script while its peer stalls. In all these cases the result says truly that the task failed.

**A third try.** Settled peers lost none of 760 races, 600 of them beside 12 busy loops on their three cores. With three pools starting on those cores they lost 7 of 270, all among a pool's first four tasks. A trace showed the run's thread taking up to 580 ms to freeze the task, and we guessed at the kernel's lock on cgroups. So we sent SIGSTOP first, which needs no such lock. In 8 of 11 slow cases the delay then lay in or before the signal, so the thread seems simply to lack a CPU, and we undid the change. A real-time priority for that thread could not be tried, as the test machine refuses it.

**A try for processes.** `pids.max` only refuses, and no setting makes it kill. We had a script wait on `pids.events`, where the peer looks every 100 ms, and kill the task at the notice. A task that made a folder right after its refused fork still did so in 7 of 100 runs, and in 12 of another 100, on Linux 7.3. That is a shorter race and no guarantee, so we added no second watcher. Both cases are now stated limits of the kernel. `LimitsTest.aTaskThatGoesOnAfterARefusedForkStillFails` holds what is promised, in place of the expected failure.

**A try with slack.** If the kernel's cap lay above the task's limit, the peer might kill the task before any fork is refused. A script stood in for the peer, and looked every 100 ms at a fork loop with a limit of 20. The loop met a refusal and took its next step in 10 of 10 runs with a cap of 20, in 10 of 10 with 40, and in 1 of 10 with 200, on crowded cores. So even ten times the limit leaves a race, and it would let a few tasks take all of a peer's processes. We did not build it. Sending SIGKILL from an eBPF program at the refusal could be exact, and is untried. `KernelLimitsTest.aTaskTakesNoStepAfterARefusedFork` shows the bug, and is expected to fail.

**Tests.** In `LimitsTest`, `underVersion1ATaskIsKilledWholeAtTheNoticeOfAKillForMemory` holds the kernel's kill back, so it has no race. It cannot tell how quickly the peer acts. So `aScriptDoesNotGoOnAfterAStepThatWasKilledForMemory` stays as it is, though it failed once on an overloaded machine. Beside 15 busy loops on three cores it lost none of 300 races. Both fail without the fix.

**What is left is a [limit by nature](../../docs/guarantees.md#limits-by-nature).** `KernelLimitsTest` now tests what is promised there, and has no expected failure.
