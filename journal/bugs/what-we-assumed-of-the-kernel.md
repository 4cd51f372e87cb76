# Three things that we assumed of the kernel

A model found all three by reading the kernel's source and guides. We confirmed each on a real kernel before we mended it.

## No command ran with `vm.memfd_noexec=1`

The launcher runs from a file in memory, and that setting makes such files not executable unless they ask. The manual allowed it. The setting belongs to a PID namespace, so a test can have it without changing the host. On Linux 7.3 every command failed with "cannot run a program from memory: Permission denied".

The launcher's file now has `MFD_EXEC`. Before Linux 6.3 that flag is an error, so it then asks again without. A task's input does not get the flag.

## CPU weights stopped at eight slots

A task at full speed weighs 1,250 for each slot under cgroup v2, whose largest weight is 10,000. So a task of 64 slots weighed as much as one of 8. The reader missed that v1 has the same fault from 21 slots on.

| option | verdict |
| --- | --- |
| A smaller unit for all | Only reasoned about. For 96 slots, a slowed task of one slot would weigh 3 times its speed, in whole numbers, on every peer. |
| A unit that follows the peer's slots | The same loss on all large peers, though most never run a wide task. |
| **Shrink all weights while a running task would pass the bound** | Built, as `WeightScale`. Nothing changes for tasks of up to eight slots. |

Other tasks follow at their next look, within a second. Under v1, peers that share cores each have a scale of their own, so one with a task of over 20 slots weighs less than its neighbours meanwhile.

## A refused fork was blamed on the task

Since Linux 6.11, cgroup v2 counts a refused fork at the group whose limit was met, and no longer at the group that forked. So a task that found its peer out of processes failed as if by itself. Our test of that case had been skipped under v2. It failed on an emulated Linux 6.12, and passes there now.

Such a kernel's counters do not say whose fork it refused. The option `pids_localevents` would, but it is for the whole host. Our first mend went by the task's last output, which could err either way. The peer now [reads the kernel's log](../trying-isolation.md#whose-fork-was-refused).

**Tests.** `KernelSettingsTest`, and `LimitsTest.aTaskThatFindsThePeerOutOfProcessesIsNotBlamed`.
