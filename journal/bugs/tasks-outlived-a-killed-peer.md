# Tasks outlived a peer that was killed while its disk hung (pool-4)

**Found by.** A model tester of the core.

**How it showed.** An operator sent SIGKILL to a peer with a frozen disk. Its task ran on beside the next attempt.

**Cause.** Cells ended when the zygote saw the peer's connection close. A process keeps its descriptors until its last thread has ended, and one thread was stuck in the kernel.

**Fix.** The janitor is now the child of a thread that does nothing else, and asks the kernel for a signal when that thread ends. It then kills the zygote. The zygote's own end sends the same signal, so the janitor has one thing to wait for.

**Another option.** A pidfd of the peer would have the same fault, as it is ready only once all threads have ended.

**Test.** `LifetimeTest.nothingOutlivesAKilledPeerWhoseDescriptorsStayOpen` fails without the fix. A process that shares the descriptors stands for the stuck thread.
