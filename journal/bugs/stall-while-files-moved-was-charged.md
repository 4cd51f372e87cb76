# A stall while files moved was charged (Q18, with keys-5 and keys-10 of 0.9.0)

**Found by.** A model's check of the promises for 0.9.0, whose manual then admitted it.

**How it showed.** A task paid for up to 10 s if its peer stood still during its fetch or its storing, and for as long as a silent store or stable peer kept it waiting.

**Cause.** Nothing watched the clock while files moved.

**Fix.** The run's thread looks every 20 ms anyway, and now tells `RunTimes`. A look that is over 200 ms late counts as held up, and so does the time in which none of the peer's calls to the store has been answered for a second. So a silent store is charged for its first second.

**Test.** `RunTimesTest.aStallOfThePeerOrTheStoreWhileFilesMoveIsNotItsOwnTime`. It failed with the fix undone.
