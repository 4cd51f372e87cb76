# A cancelled task's files waited for another's upload, and were lost (recheck-files-4)

**Found by.** A model tester of the mends of files. The new bound on lists in the heap had caused it.

**How it showed.** A cancelled task lost its 700 small files, while a task of its lane with as many was uploading slowly on the same peer.

**Cause.** A list that is still growing reserves the largest size that a list can have. On a small heap that is all of its lane's part, so it waited until the lane held nothing, and its 25 s passed.

**Fix.** It waits only until its present size fits, and then reserves the rest beyond the bound. Any other long list then waits, so the bound is passed by one list at most.

**Test.** `GrowingListTest`, whose first case failed before.
