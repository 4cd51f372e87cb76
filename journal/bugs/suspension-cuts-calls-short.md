# A suspension cuts a system call short (N19, K7)

**Open.** The models that built the memory ceiling knew of it: a suspended `dd` once copied 45 MiB of 300, and succeeded.

**Cause.** Each way in which Linux stops a process looks to a running call like a pending signal. A call that has done some of its work then returns that much.

**What we tried.** A process read 300 MiB from `/dev/zero` in one call, and was held for a second once it had 30 MiB. Another was held inside a write of 1,000,000 bytes to a pipe. The reads ran three times each, on Linux 7.3, in plain cgroups with no peer.

| held by | MiB read | bytes written | MiB in use while held |
| --- | --- | --- | --- |
| The freezer of cgroup v2 | 25 to 30 | 65,536 | 30 to 35 |
| The freezer of cgroup v1 | 28 to 71 | 65,536 | 33 to 76 |
| SIGSTOP | 26 to 32 | 65,536 | 31 to 37 |
| A CPU quota of 1% | 300 | 1,000,000 | 304 to 305 |

We had hoped that the older freezer was unseen, and then that a quota could bring a task to the end of its call before the freeze. The quota does spare the call, but only by letting it take all its memory, which is what the ceiling must prevent. It also never moves a process out of a blocked write, so a freeze after it would still cut that.

Killing and rerunning every task that must be suspended would be exact. It would lose hours of sound programs' work to protect those that ignore a short count, which Ctrl-Z breaks too. We did not build it.

**Test.** `KernelLimitsTest.aSuspensionCutsNoWriteShort`, which is expected to fail.

**What is left is a [limit by nature](../../docs/guarantees.md#limits-by-nature).** `KernelLimitsTest` now tests what is promised there, and has no expected failure.
