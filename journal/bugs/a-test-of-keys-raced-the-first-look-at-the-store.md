# A test of pool keys raced a new pool's first look at its store

**Found by** a run of all checks, one of three that had this test.

**How it showed.** `JoinTokenTest.aNewPoolKeyEndsOnlyTheCredentialsThatTheOldOneSigned` was told that the store was away, 0.6 s after its pool had begun.

**Cause, by the timing alone.** The test first shows that a credential works, by one call to any stable peer. That peer had probably not yet found the store to serve. It was not reproduced.

**Fix.** The test repeats that call while the answer has a hitch, as workers do. A refused credential still fails it at once, and its checks of the new key are unchanged. Nobody else has read this change.
