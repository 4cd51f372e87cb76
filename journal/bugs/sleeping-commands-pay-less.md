# Commands that sleep get more than their share (first-look-1, shares-4)

**Open.** No fix was tried.

**Found by.** A model that took a first look at 0.5.0, and a model tester of fairness.

**How it shows.** On five peers of 8 slots, two backlogged lanes are at 9:1. The heavy one runs `sleep` for 1 to 7 s on one slot, and the light one `sleep 0.05` on 8 slots. The light lane completes 36% of the work and pays for 10% (first-look-1).
On three peers of 24 slots, lanes at 3:1 both run `sleep` for 50 ms to 10 minutes, and the light one begins 30 s earlier. It completes 33 to 37% over ten minutes (shares-4). `allot usage` reads as right in both, since it goes by charges.

**Cause.** A command is slowed only by its CPU weight (`TaskRun.setSpeed`), and is charged by its speed. One that waits loses nothing. `sleep_ms` tasks really are slowed, so our own workloads did not show it.

**Idea.** Charge at least the active time less `keptFromCpuMs`. That should close first-look-1. It cannot wholly close shares-4, since only killing or not lending holds back a sleep that has begun.

**Tests.** In `UnfairStoriesTest`, `aCommandThatSlowingDoesNotDelayPaysForAllItsTime` (60 s are charged as 16.5) and `theLaneThatCameFirstCompletesOnlyItsShareOfCommandsThatSleep` (57% for 25%).
