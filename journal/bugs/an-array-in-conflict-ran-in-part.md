# An array that was called a conflict ran in part

Id: caller-17 of 0.9.0. A model tester of the clients found it.

**How it showed.** The array 1-3 was stored, and 1-6 was then sent over HTTP with another script. The answer was `conflict`, which says that nothing was stored, but 4 to 6 ran.

**Cause.** Each shard stored its elements without hearing from the others, and the answer hid that.

**Fix.** An array's keys are compared on their shards before any is stored. If two different arrays race for the same keys, the answer is `unknown`, and says how many elements are stored.

**Cost.** One more read of each key, and a commit for each 250 on a shard. An array is refused whole while one of its shards is away.

**Test.** `ArrayStoriesTest.anArrayInConflictStoresNothing`, which failed before.
