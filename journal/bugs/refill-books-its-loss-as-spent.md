# A refill booked its loss as spent, and did not say so (N27)

It was a known issue of 0.7.0. A pool that had run nothing showed allowance as spent by `(removed)` lanes.

**No single figure is right.** Take a shard that spent all that it got after the backup, and one that spent none of it. Once its disks are lost, the backup, the mint and the other shards' counters are the same in both. The expected failure asked for nothing spent in the second case, and the black box's `shard_refilled` asks that what was spent stays spent in the first. I had meant to take the loss off both `minted` and `spent`, until I read that check.

**Fix.** `spent` stays an upper bound, and the audit names the doubtful part as `written_off_ms`. It passes through an account of its own, of a kind that level 5 has. Write-offs that 0.7.0 made are not told apart.

**Test.** `MisleadingReportsStoriesTest.aPoolThatRanNothingHasSpentOnlyWhatARefillWroteOff` replaces the expected failure. It failed while shards still folded that account out of their answers.
