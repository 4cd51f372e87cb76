# A pause in a surge freed its first comers (parts-1 of 0.9.0)

**Found by** a model tester of shares, on real peers.

**How it showed.** Sixteen teams reach an idle pool with commands that sleep. If none came for 2.5 s, the first two took the pool. One ended 12% over its share of 200 s, against 0.3% with no pause.

**Cause.** `Rushes.mostSlots` let go after 1.2 s with no new rush, and never held those lanes again. Slowing takes nothing from a sleep.

**Fix.** A surge outlasts a pause of 5 s, and its limit doubles more slowly. A lone backlog waits 1.2 s at two sure shares. [Surges](../surges.md#holding-the-first-comers-for-longer) has the forms that we tried, and the cost.

**Test.** `SmallTeamsStoriesTest.soTheyDoIfTheOthersComeAfterAPause` was an expected failure.

**Three stories changed,** as they asserted what this gives up. `teamsThatCameTogetherSoonBorrowTheIdlePool` wanted two teams of thirty to fill the pool in 3 s. Its successor allows 6.1 s, and two more stories bound the wait of two teams of three, and of a lone team. `aLaneThatWaitsForWantOfCpuCgroupsIsToldSo` now waits for its borrower to fill the pool before it looks. Three cases of `teamsWhoseTasksAllFailKeepNoMachineFromAnother` allow 1.2 s more, which is the hold.
