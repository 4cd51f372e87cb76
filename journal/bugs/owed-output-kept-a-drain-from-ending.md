# Output that was owed to a dead lane kept a drain from ending

A model tester of the operator's tools left this as a lead. It was shown in a unit test, and not on real peers.

**Cause.** A worker copies its tasks' output to the file store, and a drain waits for that. It retried a copy whose lane it did not know, as a task can arrive before its lane does. A lane that had died looked the same, and never came.

**Fix.** A member gives such a copy up after about a minute's tries, and logs that. Time in which the store is away, or the peer is no member, does not count.

**What stays.** A drain still waits while the store is away, since leaving would lose the output. `--within` ends that.

**Test.** `FileStoreTest.outputIsNotOwedForEverToALaneThatHasDied`.
