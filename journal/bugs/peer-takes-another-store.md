# A peer with another store began to use it (N3)

**Found by.** It was known from reading.

**How it showed.** A peer that was given an empty store by mistake marked it as the pool's, once it owned shard 0. Files that it confirmed were missing for all others.

**Cause.** Nothing outside the store said that the pool had one.

**Fix.** From level 6 the view has `hasFileStore`. After that only an operator puts the mark in another store. A restored pool keeps the flag.

**Cost.** Moving to an empty store takes one more step, which the log names.

**Test.** `SweepFaultsTest.aPeerWithAnotherStoreDoesNotBeginToUseIt`.
