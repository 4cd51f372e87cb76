# A task that had finished was evicted, and ran again (seeds-1 and seeds-4 of 0.9.0)

**Found by.** A model tester of fault seeds, and a model that reviewed the design.

**How it showed.** A preemptible task exited with 0, and ran again. One was storing 25,000 files. The other was on two machines, and its first peer had stalled.

**Cause.** Nothing said that a run's processes had ended, unless it waited for the store. A further member stopped itself at an eviction, and that voided the attempt.

**Fix.** A run that [has ended](../run-phase-and-clock.md) cannot be evicted, and an order that finds no process lapses. A further member only passes an eviction on, and the first decides. Neither needs a new level.

**Test.** `PhaseStoriesTest` and `PhaseTest`.

**Cost and limits.** The eviction of a task on several machines waits for a stalled first peer. Its reason names the lender only if the first machine was the victim.
