# `allot down` on a copied folder killed the original's peers

**Found by.** A model tester of the operator's tools.

**How it showed.** The running pool died when its copy was removed. And `down --dir` with the folder that `up` prints said that no pool was up.

**Cause.** A peer was recognized by its process id and address, and a copy has both.

**Fix.** The process must not have its data in another folder that exists. `--dir` takes either path.

**Test.** `LocalPoolTest.takingDownACopyLeavesTheOriginalsPeers`, and that test's own clean-up.
