# Thousands of tiny lanes stalled a small pool (shares-5, N44)

**Found by.** A model tester who reran old finds. 0.6.0 bore this load.

**How it showed.** With 4,000 busy, capped lanes on three peers of 16 slots and a core each, another lane's tasks were refused or never ran.

**Cause.** Each lane asked for prices in every tick, and a price takes a pass over the worker's tasks, of which there were hundreds. Each decider also counted and reported four times a second, and each request for permits searched the whole tree.

**Fix.** Lanes that are due less than a slot ask in turn, 16 for each peer and tick. On a peer with over 200 busy lanes they take part in every fourth tick. The tree has an index of the leaves under each path, the families of caps are rebuilt only when they change, and a small worker with very many tasks sets speeds in batches as a large one does.

**What failed.** With 64 questions in a tick and nothing else, 9 of 11 tasks of the other lane still failed. With 16 and the index none of 17 did, but each took about 2 s. With the whole fix none of 23 failed, and each took about 1 s.

**Test.** `SmallTeamsStoriesTest.tinyLanesAskForPricesInTurn`.

**Cost.** Of 1,300 tiny lanes on a peer, one may wait 20 s for its turn to start beside others. Free slots are offered to it as before.
