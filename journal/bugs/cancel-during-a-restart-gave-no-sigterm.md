# A cancel during a restart gave no SIGTERM (steward-9 of 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** The task's handler never ran, and it was charged nothing.

**Cause.** The shard ended a parked claim at once, and then refused its adoption.

**Fix.** From level 8, a parked claim whose heir is expected or back is marked, adopted and stopped in order. It ends as before if no heir has come within 30 s, or if its adoption has waited 2 s for permits. Adopting it without permits was rejected, as its lane could then pass its cap.

**Test.** `KeptRunsStoriesTest.aCancelDuringARestartStopsItInOrderOrElseSoon`.

**Cost and limits.** Until the upgrade is finished, and behind a full cap, such a cancel still gives no SIGTERM.
