# A reader that never stopped was forgotten (core-3, core-8 and ranks-13 of 0.9.0)

**Found by.** Model testers of the core and of the workers.

**How it showed.** `submit --wait` lost most of its output and exited with 125, after a cut of over a minute, or behind a slow consumer after a stall of 3 s.

**Cause.** The reader's lease ran while no read could reach the peer. An ended task gave its reader two minutes in all.

**Fix.** The lease runs on [the run's own clock](../run-phase-and-clock.md). The two minutes are deleted, and an ended run that waits for its reader vacates.

**Test.** `OutputTest.aReaderIsNotForgottenWhileItCannotReachThePeer` and `OwnClockTest`. The two minutes have no test of their own, and the tester's script showed their end.

**Cost and limits.** A task's result waits for as long as its reader keeps reading what was spilled, which is at most 256 MiB.
