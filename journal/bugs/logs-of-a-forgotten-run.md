# `allot logs` gave the output of a forgotten run (repairs-4)

**Found by.** A model tester of repairs and restores.

**How it showed.** After a restore, the store's copy of an earlier run was printed for the one that gave the result.

**Cause.** A restore repeats a task's id, time and attempt, which name the copy.

**Fix.** A copy must end as the result does. From level 6 it also names its peer.

**Test.** `FileStoreTest.aWorkersOutputStaysForAsLongAsItsResult`.
