# A peer whose cgroups were removed never ran a command again (peers-2 of 0.9.0)

**Found by.** A model that tried other schedulers' reported faults.

**How it showed.** After a cleaner had removed the empty groups of three idle workers, every task failed for good.

**Cause.** The groups were made once for each launcher.

**Fix.** A launcher that lacks one of its root groups counts as broken, and is made anew for the same attempt. An idle cell that lacks one of its groups is discarded. Making only the missing roots again was rejected, as the janitor must freeze the very same group when the lease lapses.

**Test.** `LifetimeTest.anIdlePeerMakesItsCgroupsAgainIfACleanerRemovesThem`.

**What failed.** The check of an idle cell's groups was once removed as needless, as the test had passed without it. The test later failed in three runs of three with "No such device", so the check is back.
