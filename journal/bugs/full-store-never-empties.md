# Nothing expired from a full store (N55)

**Found by.** It was known from reading.

**How it showed.** A store that was full counted as away, and stayed full.

**Cause.** A sweep writes the time, the count and its list of the doomed before it deletes, and made no call while the store was away.

**Fix.** The sweep now asks the store directly. It does without the first two writes, by counting on from the last time that it read. For the third it deletes the object `ballast`.

**Cost.** The ballast takes 600 KiB.

**What else was tried.** A lane still cannot delete files, which would be a new call. A task that waits for the store still keeps its devices.

**Test.** `SweepFaultsTest.filesExpireFromAStoreThatIsFull`.
