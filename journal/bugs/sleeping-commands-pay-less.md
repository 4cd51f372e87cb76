# Commands that sleep get more than their share (first-look-1, shares-4, recheck-shares-1, recheck-shares-2, recheck-shares-3)

**first-look-1 is mended. shares-4 is smaller and bounded, and since 0.9.0 a stated limit, whose expected failures have become tests of what is promised.**

**Found by.** A model that took a first look at 0.5.0, and a model tester of fairness.

**How it showed.** On five peers of 8 slots, two backlogged lanes are at 9:1. The heavy one runs `sleep` for 1 to 7 s on one slot, and the light one `sleep 0.05` on 8 slots. The light lane completed 36% of the work and paid for 10% (first-look-1).
On three peers of 24 slots, lanes at 3:1 both run `sleep` for 50 ms to 10 minutes, and the light one begins 30 s earlier. It completed 33 to 37% over ten minutes (shares-4). `allot usage` read as right in both, since it goes by charges.

**Cause.** A command is slowed only by its CPU weight, and was charged by its speed. One that waits loses nothing. `sleep_ms` tasks really are slowed, so our own workloads did not show it.

**Fix.** A command pays for its active time less the time that it was kept from a CPU, and at least for its speed. Its worker tells the owner this rate, its pace, so that lag and `usage` are true while it runs. [Charging by progress](../charging-by-progress.md) has the rules for the debt that follows, and the options.

The time kept from a CPU had a fault of its own, which would now have raised charges. A span between two looks counted only if the task was slowed at the second, so one whose speed changed often lost much of that time, also against its time limit. Any slowing within a span now counts.

**What is left.** Nothing but a kill holds back a sleep that has begun. In the simulator, the lane that came first has 28.3% of the first ten minutes, 25.9% of the ten that begin a minute later, and 25.2% after that. That is with lengths from 50 ms to ten minutes; with sleeps of 590 s it has half. Where a lane is due less than one task, the several that its shards start as it wakes count in the same way: with tasks of 8 slots and 60 s it had 10.9% for 10% over 40 minutes. Each of these has an expected failure in `WaitingCommandsStoriesTest`.

**What failed.** The other lane could have three times as much if dues grew further beyond the pool's slots. We raised that limit from 1.9 to 8 times, and both stories gave the same 27.8 and 49.6%. By reading, a peer takes no more of one lane's narrow tasks than it has slots.

**Cost.** Borrowers that wait, or that find idle CPU, are charged more than before.

**Tests.** `WaitingCommandsStoriesTest`, in which `aLaneThatCameFirstGetsOnlyItsShareOfTheFirstTenMinutes` is the expected failure; `TaskRunTest.aSlowedCommandPaysForItsProgressAndAtLeastForItsSpeed`; `CpuShareTest.aSpellOfSlowingBetweenTwoLooksCountsAsKept`. The swarm and the black box now refuse a charge below a command's sleep. Their upper bounds, and the judge's, allow the progress that the command can have made.
