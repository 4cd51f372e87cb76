# One shard kept its lane's only slot (a lead of recheck-shares, recheck-widths-2)

**Found by.** A model tester of the fixes to shares, who saw a task of priority 9 wait 40 s under a small cap. The model that mended it showed in the simulator that the wait had no bound.

**How it showed.** A lane with a cap of 1 or 2, or with one GPU, had a backlog on each of its four shards. One shard ran its tasks for as long as it had any. Of 30 urgent tasks, 12 to 22 had started 400 s after the last was sent.

**Causes and fixes.**

- A lane part that had run nothing assumed that its tasks were long, and kept to a `Quota`. Its sibling knew that they were brief, kept to none, and so always had the earlier deadline. Parts now gossip that their tasks are brief, and one that has run nothing believes them.
- With long tasks, a part made way for a sibling after five minutes. But both then stood as borrowers, and the one whose task had just ended won, so the rule worked only if another lane took the slot in between. The part that has been passed over now goes before other borrowers. Where a lane is due its whole cap, the turn comes after 30 s.

**What failed.** One fixed deadline for all parts that were passed over let a lane take the GPU that another's shards were handing on (seed 40053). The lane's own deadline, less a margin, let a cap swing whole again. A quarter of a loan's deadline does neither.

**What the mend broke.** A model tester of it found that a capped lane lost its slot at a turn, to long tasks that cannot be squeezed (recheck-widths-2). The slot was on offer at once, and the permit reached the next shard a commit later. A first mend only put the turn off, from 30 s to five minutes, where another lane waits to start such tasks. Three changes now keep the slot:

- **The slot goes with the permit.** If a lane or group is due its whole limit, and a lane outside it waits to start long tasks that cannot be squeezed, its permits move before a round's offers are placed. As many offered slots go along, in one `Handover` message. Sending the offer just after the transfer was not enough: the next shard spent the permit on a full peer, and the offer then went to the other lane.
- **A turn within a lane's due goes before other turns.** Under a group's cap, a sibling lane's shard that had been passed over took the group's permit.
- **A cap within the sure share keeps tasks firm.** Gossip counts a moving permit on both shards, so for 2 s the new task was a borrower, and GPU tasks that woke then stranded it. Such a lane now counts as over its sure share only if gossip says so for a second, as it does after a cap is lowered.

| A lane with a cap of 1, beside GPU tasks of 15 minutes | Before | After |
| --- | --- | --- |
| Tasks of 12 s, simulated for 700 s | 0.43 | 1.00 |
| The same with `--no-suspend` in place of the cap, or inside a group's cap | 0.43 | 1.00 |
| Tasks of 12 s, on three real peers for 420 s, run once | 0.16 | 0.999 |
| Tasks of 2 s, in the same run | 0.13 | 0.996 |

**Cost.** Such a slot idles for one commit. The random workloads gained nothing. Only those with caps or `--no-suspend` can change, and we ran 332 such seeds, from 91001 to 91500 and from 92001 on. The *sum* is as in [mixed shapes](../mixed-shapes.md).

| | Fail | Sum |
| --- | --- | --- |
| Before | 41 | 128 |
| All three | 42 | 136 |
| The first two, run on the 167 seeds that all three had changed | 40 | 135 |

Chance could explain that, but we did not show that it does. Seeds 91053 and 91225, which failed already, account for the rise in the sum. Seeds 91346 and 92020 had passed with ease and now failed, and were not traced. With only the first two changes, one run of 360 s on real peers gave the lanes just 0.65 and 0.63. Tests were using the same cores, and we did not find out how the slots were lost. We kept all three changes, as one more failing seed is a smaller harm than a lane that gets a sixth of its slot. With them, 62 of the seeds 40001 to 40500 fail, where 65 had.

**What it does not cover.** If the permit and the offer reach the first shard's owner in different rounds, or the transfer has to be sent again, they still part. A lane that wakes can also take a slot before gossip has told of its long tasks.

**What is left.** Priority is still exact only on each shard. In those runs an urgent task mostly waited under 90 s behind brief tasks, and 185 s at worst. Behind long ones that other lanes compete with, it waited up to 510 s. `shards: 1` avoids that.

**Test.** `PassedOverStoriesTest`, whose last four cases failed without these changes.
