# A search of a peer's own shard was one step

**Found by** the swarm's meter of bytes, which showed a listing that read 4.8 MB in one step, though each of its calls reads about 48 KiB.

**Cause.** A peer delivers its calls to itself, and their answers, at the end of the same turn. So a loop of calls to its own shard never ended the turn. A search for a rare tag could hold the peer for its whole 500 ms.

**Fix.** `RpcClient` puts an answer off to the next turn if its call followed from another of the peer's own answers in this one. That covers every such loop, and not only listings.

**Test.** `StepSizeStoriesTest.aPeerSearchesItsOwnShardInManyTurns`. Without the fix the step grows with the shard's tasks.
