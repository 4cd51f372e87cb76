# A restart waited for the file store that it would have mended (warden-8 of 0.9.0)

**Found by.** A model tester of the operator's tools and the file store.

**How it showed.** The store had moved. `allot restart` with the new `--file-store` stood still behind a task that had ended.

**Cause.** An ended run did not count as kept, though a crash would have recovered it.

**Fix.** A kept run that waits for the store is left to the next process, also if it may not be suspended.

**Test.** `KeptRunsStoriesTest.aRestartDoesNotWaitForTheFileStore`.

**Cost and limits.** A restart still waits for a task that ended within its first five seconds, and a worker's restart for the copies of output that it owes.
