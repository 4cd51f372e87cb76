# An adoption disowned an attempt's stored output (storm-6 of 0.9.0)

**Found by.** A model tester of faults under load.

**How it showed.** A long attempt failed while its worker was cut off. Its output reached the store, but could not be read once the worker had drained.

**Cause.** A copy bears its peer's id, so that one of a run which a restore has forgotten is not served. An adoption puts the heir's id in the attempt's place.

**Fix.** The id is compared only for a task from before the present era, as no other can have a forgotten run. Comparing the ids' places was rejected, as a pool that is restored at the same addresses has the same places. A task that is older than a restore, and is then adopted in this way, still has the fault.

**Test.** `StoredOutputTest.aCopyOutlastsTheAdoptionOfItsAttemptButNotARestore`. It failed with the fix undone.
