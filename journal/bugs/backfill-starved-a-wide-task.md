# Siblings' tasks starved a wide one under a cap (recheck-shares-1, recheck-shares-2)

**Found by.** A model tester of the mends, on real peers. [One of those mends](lanes-left-short-in-the-swarm.md) caused both.

**How it showed.** A task as wide as its cap did not start beside twelve siblings of brief tasks, or beside three whose long tasks had many memory sizes. Before the mend it ran after 23 and 16 s.

**Cause.** The mend let siblings use the room while long tasks were in the wide one's way. It counted the brief tasks of only eight lanes, so the rest looked long. It also let in one task of each size that had not been timed yet, and there was always a new size.

**Fix.** That part of the mend is undone, as starving a task is worse than idling a cap.

**Tests.** In `ShortLaneStoriesTest`, `briefTasksOfManySiblingsDoNotKeepAWideOneFromTheirCap` guards the first case. `briefTasksUseACapWhileAWideOneWaitsForALongOneToEnd` shows the old bug.

**A second try held (Q54 of 0.9.0).** The brief slots of all the lanes under the cap are counted. A lane may run one untimed task in each wait of the wide one, and only if it has run nothing since that began. The old bug's story now passes, and `longTasksOfEverNewSizesDoNotKeepAWideOneFromTheirCap` guards the second case. The wide task waits for one more brief task, or for one untimed task of each sibling that was idle.
