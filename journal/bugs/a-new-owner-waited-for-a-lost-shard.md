# A new owner waited 30 s for a shard that was lost (no id)

**Who found it.** `FrozenHoldingsTest`, in CI. It was never released.

**How it showed.** In the 20 s after a shard was lost, a lane was 5.6% under its share, where 4% is allowed.

**A tempting guess.** That test [had failed by chance before](shares-after-a-lost-shard-failed-by-chance.md). So we ran 16 worlds on each build. Before the day's changes the worst lane was at most 2.1% off. After them, four worlds were 4.3 to 6.1% off.

**The cause.** The mend of shares after all stable peers come back (a419bd9d7) has a new owner repay no lane until it has heard of every shard, or for 30 s. A lost shard is never heard of.

**The fix.** It waits only while shards keep opening, for 8 s after the last. The same worlds are now at most 2.3% off, and the story of that mend still passes. The simulator shows no gain from this wait at all. It stays because 64 real shards took 20 to 45 s to open, which that story's four do not.
