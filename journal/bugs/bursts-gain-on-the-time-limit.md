# A slowed task that works in bursts gains on its time limit

**A stated limit.** Id: K13. The models that built 0.5.0 knew of it; see [CPU weights](../cpu-weights.md).

**How it shows.** A slowed task that computes half the time, and never waits for a CPU, is allowed 14.5 s more in ten minutes. That figure is from a model of the glances.

**Cause.** One glance at its runnable threads stands for a whole span. The errors have both signs, but time that has been granted is never taken back.

**The kernel's own count is too low.** We compared a cgroup's `cpu.pressure` with the truth on Linux 7.3, on three cores, for 3 s each. The figures are parts of the time.

| task | beside | CPU time | waiting, by the kernel |
| --- | --- | --- | --- |
| Works in bursts | nothing | 0.80 | 0.001 |
| Always computes | six busy loops | 0.33 | 0.667 |
| A script of brief processes, which always wants a CPU | six busy loops | 0.49 | 0.225 |

The script lost 0.51. The kernel gives a mean over the cores that the task used, so work that moves among them reads too low. A script would then be killed before its time, which is worse.

**Using it only to rule waits out did not help** (0ad93218). A span counted no loss if the kernel saw under 0.5% of waiting. One bursty task ran for 40 s on an emulated Linux 6.12, once with each build, on a loaded host:

| | time granted | waiting, by the kernel |
| --- | --- | --- |
| Glances alone | 2.4 s | 0.36 s |
| With the kernel's count | 5.3 s | 0.47 s |

We had expected nearly 0. Our guess is that the peer's own look makes a running task wait, so that the rule keeps just those spans in which the glance is too high. Two tries on a real kernel, with two tasks on cores that others used too, gave 2.2 s each without the rule, and 3.4 and 4.4 s with it.

| only reasoned about | why not |
| --- | --- |
| Bound the grant by the kernel's count times the cores | That is always safe, but on 32 cores the first row alone allows 3%. |
| Take time back | A task with several threads reads too low between glances, and would lose what it was rightly granted earlier. |
| Each thread's `schedstat` | It vanishes with a brief process, and shows a wait only once that is over. |

So the estimate stays, with its error in the task's favour. `CpuShareTest.aTaskThatWorksInBurstsAndNeverWaitsGainsLittleTime` bounds it at 5% over ten minutes.
