# A resume came before the pause that it was meant for

**Found by.** A model tester, by reading. The stories' helper waited for a forced shard's new term before it resumed, and no real client did.

**How it showed.** A script forced a shard and resumed at once. `allot resume --yes` could say that the pool did not wait, and succeed. The pool then paused, and started nothing.

**Cause.** The peer answered as soon as it had proposed the force. The pause is in the decree that carries the force out, and that came later.

**Fix.** `ForceWatch` holds the answer until a view has ended the shard's wait. After ten seconds it says that the voters have not agreed yet.

**Cost.** `allot recover --all-shards --yes` now waits for one decree for each shard in turn.

**Test.** `ResumeStoriesTest.aResumeThatFollowsAForceAtOnceSeesIt` saw one of its two forced shards without the fix.
