# An outage of the pool used up a parked task's wait (storm-1 of 0.9.0)

**Found by.** A model tester of the core under faults.

**How it showed.** A worker was cut off for 20 s, just before an outage of 70 s. Its at-most-once tasks ended as `lost`, a second before it had joined again.

**Cause.** The wait counted by the date, also while no pool could have admitted the worker.

**Fix.** No claim times out in an owner's first 20 s, nor in the 20 s after it could not write.

**Test.** `AdoptionStoriesTest.anOutageOfThePoolDoesNotUseUpItsWait`.

**Cost and limits.** A change of owner can add up to 20 s to the wait for a dead machine.
