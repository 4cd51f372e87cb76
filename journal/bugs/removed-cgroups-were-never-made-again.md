# A peer whose cgroups were removed never ran a command again (peers-2 of 0.9.0)

**Found by.** A model that tried other schedulers' reported faults.

**How it showed.** After a cleaner had removed the empty groups of three idle workers, every task failed for good.

**Cause.** The groups were made once for each launcher.

**Fix.** A launcher that lacks one of its root groups counts as broken, and is made anew for the same attempt. A check of each idle cell's groups was added too, and removed again, as the test passed without it: such a cell is discarded when its limits are set. Making only the missing roots again was rejected, as the janitor must freeze the very same group when the lease lapses.

**Test.** `LifetimeTest.anIdlePeerMakesItsCgroupsAgainIfACleanerRemovesThem`.
