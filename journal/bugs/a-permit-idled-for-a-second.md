# A permit idled for a second

A story failed once when submissions came half a millisecond later.

**How it showed.** 60 tasks of 1 s with a limit of 3 took 21 s in 29 of 200 simulated pools.

**Cause.** A shard whose turn was over gave a permit up while an answer with another was on its way. It then had what it had last reported, so it saw no news. The issuer counted both until the shard asked again, a second later.

**Fix.** A shard compares its next report with what the issuer holds in its name, which includes the grant. All 200 now take 20.04 s at most.

**Test.** `JobLimitStoriesTest.noPermitIdlesForARound`.
