# Files in very deep folders do not count as scratch space

**Open.** A model saw it by reading, while it mended other bugs. It has no id.

**How it shows.** With a scratch limit of 4 MiB, a task writes 8 MiB below 25 folders with names of 200 bytes, and succeeds. Below 5 such folders it fails, as it should.

**Cause.** The count goes by paths, and skips those beyond `PATH_MAX`. Such files are then as free as those outside the scratch folder.

**Why it stays.** Following open folders would let a task use up the peer's descriptors. No fix was tried.

**Test.** `KnownGapsTest.filesInAVeryDeepFolderCountAsScratch` is expected to fail.
