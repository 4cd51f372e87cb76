# Many sizes under one cap stalled a peer (fair-3)

**Found by.** A model tester of shares, on real peers.

**How it showed.** Eight lanes under one cap each had tasks of 100 memory sizes. Most short tasks of another team then failed, or had no result in 10 s.

**Cause.** To learn whether one shape might start, the decider went through every shape of every lane under the cap. It did so for each shape at each start, and it counted every lane's reports anew several times besides.

**Fix.** Only the shapes at a lane's front take part in a decision. Those are the first four in turn, and up to twelve more that need less of something than each before them. A lane's tally is counted again only when a report or an order has changed it. A shard's report no longer searches its lines once for each shape, and the ring remembers 10,000 shapes in place of 1,000, which such a group could exceed.

We did not cache each lane's claims on its caps. That leaves the work growing with the shapes, and each blocked shape would still have asked for prices in every tick.

**Test.** `ManyShapesStoriesTest.manySizesUnderOneCapDoNotMultiplyTheWorkOfAStart`. Six simulated seconds made 8,400 MB of garbage, and now make 220. With one size they make 56.

**Cost.** A task waits behind four earlier ones that differ from it only by a part of a slot's memory, even if that part would let it fit sooner.
