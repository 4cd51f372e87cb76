# A refill books a lost shard's allowance as spent (part of N27, open)

**Found by** the model that built [live backups](../live-backup.md).

**How it shows.** After a refill, the ledger has spending in a pool that ran nothing.

**Cause.** Nothing that survives says how much of its allowance the shard had spent, so all of it is written off.

**Fix.** None was built. Giving it back could spend it twice, so the ledger would need a figure of its own for what is written off.

**Test.** `MisleadingReportsStoriesTest.aPoolThatRanNothingHasSpentNothingAfterARefill` is expected to fail.
