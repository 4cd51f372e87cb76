# A refill books what the lost shard held as spent (N27)

**Open.** It was a known issue of 0.7.0. `MisleadingReportsStoriesTest.aPoolThatRanNothingHasSpentNothingAfterARefill` is the expected failure.

**No figure is always right.** Take a shard that spent all that it got after the backup, and one that spent none of it. Once its disks are lost, the backup, the mint and the other shards' counters are the same in both. To call that allowance unspent would let the first pool spend it twice. So `spent` is an upper bound, and the excess goes to `(removed)`, and to no lane.

A third total for what was written off would be exact about the doubt. But programs check that minted is spent plus held, so it was not built.
