# Files in very deep folders did not count as scratch space

A model saw it by reading, while it mended other bugs. It has no id.

**How it showed.** With a scratch limit of 4 MiB, a task wrote 8 MiB below 25 folders with names of 200 bytes, and succeeded.

**Cause.** The count went by paths, and skipped those beyond `PATH_MAX`.

**Fix.** Once a path is 1,024 characters long, the count opens that folder and goes on from `/proc/self/fd/N`, which is short. We had left the bug because a task could use up the peer's descriptors with a deep enough tree. So there are at most 16 such steps, and a task with a deeper tree fails with a reason that says so. That happens only when its space is measured, which is under a limit or on a disk that is nearly full.

A walk that holds only one descriptor, and climbs back through `..`, would need no bound. We did not build it, as a task that moves its folders meanwhile could lead it out of the scratch folder.

**Test.** `LimitsTest.filesInAVeryDeepFolderCountAsScratch`.
