# A long cut used up a grace period (storm-8 of 0.9.0)

**Found by.** A model tester of the core under faults.

**How it showed.** Tasks that were saving their work were frozen for 66 s, and killed with some of their 5 s unused.

**Cause.** A grace period ends after ten times its length on real time, for a task that gets no CPU.

**Fix.** That bound begins anew while the lease has lapsed or the run is an orphan.

**Test.** `TaskRunTest.aLongCutTakesNothingFromAGracePeriod`.
