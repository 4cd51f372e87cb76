# One wrong date deleted a year of charges (operator-18)

**Found by** a model tester of the operator's tools.

**How it showed.** In a pool over 400 days old, one peer started with its date two years ahead. It deleted all the charges on its shards within seconds. By the code, a pool over a week old lost its usage samples in the same way, and a story then showed that.

**Cause.** The sweeps went by the owner's date. Their guard asked only whether the shard was old, and not whether the row was.

**Fix.** A row of charges or usage bears the shard's age at its last write. It is merged or deleted only when both the date and that age say so. Rows from earlier formats count from the upgrade.

**Cost.** After the upgrade, older rows stay for one more period: a week for usage, and a year for charges.

**Tests.** `ChargeHistoryTest.aWrongDateNeitherDeletesNorMergesTheChargesOfAnOldShard` and `ExpiryStoriesTest.aJumpOfEveryClockDeletesNoUsageOfAnOldPool`. The tester's script aged its pool by a leap of the timers, which no longer ages anything, so it was rerun on a pool that 0.5.0 had aged.
