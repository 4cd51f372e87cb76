# A lane that lost its children again was a new lane (history-9, operator-2, history-14, operator-10)

**Found by.** The model testers of clients' records and of the operator's tools, each alone.

**How it showed.** A lane was given a child, and the old file was applied again. Its team got 403 for its own running tasks, its keys ran twice, and it
had another Unix identity. While it had the child, its earlier tasks kept a weight, cap and time limit that no lane file could change.

**Cause.** A leaf that gets children stays, closed, under the new group. Only open lanes were continued by the next file, so it counted as removed. And
closing kept all its settings.

**Fix.** Such a leaf is now dormant. It has no settings of its own, takes the mean weight of the group's children at each change, and opens again when
its path is a leaf. Reopening alone would have raced with the reaper, whose shards may say "nothing is left" just before new tasks come, and an idle
lane would still have lost its identity. So a dormant leaf does not die until its group is removed. That costs one entry in the tree.

A leaf that 0.5.0 left dormant loses its hidden settings at the next `lanes apply`. One that 0.5.0 has already renamed to `etl~N` stays apart.

**Test.** `LaneStoriesTest.aLaneThatLosesItsChildrenAgainIsTheSameLane` and the two after it.
