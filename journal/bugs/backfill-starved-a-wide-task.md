# Siblings' tasks starved a wide one under a cap (recheck-shares-1, recheck-shares-2)

**Found by.** A model tester of the mends, on real peers. [One of those mends](lanes-left-short-in-the-swarm.md) caused both.

**How it showed.** A task as wide as its cap did not start beside twelve siblings of brief tasks, or beside three whose long tasks had many memory sizes. Before the mend it ran after 23 and 16 s.

**Cause.** The mend let siblings use the room while long tasks were in the wide one's way. It counted the brief tasks of only eight lanes, so the rest looked long. It also let in one task of each size that had not been timed yet, and there was always a new size.

**Fix.** That part of the mend is undone, as starving a task is worse than idling a cap. A sibling of brief tasks can again get nothing while a wide task waits. Counting all the lanes, and timing by lane, is left to try.

**Tests.** In `ShortLaneStoriesTest`, `briefTasksOfManySiblingsDoNotKeepAWideOneFromTheirCap` guards the first case. `briefTasksUseACapWhileAWideOneWaitsForALongOneToEnd` shows the old bug, and is expected to fail.
