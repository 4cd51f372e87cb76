# Lists of files filled a peer's heap (tenants-1, tenants-9)

**Found by.** A model tester of the guards between teams.

**How it showed.** A follower of a job with 7.5 million files stalled its peer. So did 32 small requests that named 12 large sets.

**Cause.** A job's sets were merged into one list. Each of 32 threads parsed 12 sets at once, and nothing counted that memory.

**Fix.** `InputFetcher` reads a job's sets a few at a time, once to count and once to unpack, and lets the file system find clashes. `HeapBudget` admits a long list by its size before it is read, and gives no lane over half. The same mistake was in collecting, and in the sweep, which held every key of a lane. That now reads pages, and marks in a Bloom filter, whose errors only keep an object for one more sweep.

**Cost.** A task takes at most 2.5 million files and folders, from jobs of at most 1.25 million tasks. Checking a set takes one more call, for its size.

**What else was tried.** A lower limit on the merged list was reckoned, and not built. At about 750 bytes for a file it would have been near 450,000, and 64 slots could still have passed it together.

**Test.** `TaskInputsTest.aJobWithTooManyFilesIsRefusedBeforeAnyIsFetched` and `FileStoreTest.longListsWaitForMemoryOnlyBehindTheirOwnLane`.
