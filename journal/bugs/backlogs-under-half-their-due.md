# Backlogs under half their due (seeds 77001 to 77200)

**Three causes are mended.** Six of these random workloads left a backlog under half its due on 0.9.0, and seven after the change to surges. Each change redraws the runs. On 0d140cf53 five did, and we traced those by what each peer ran in every second. 77120 had been traced before, and 77073 comes and goes with the draw. After the mends, 77155 is under half too, and was not traced.

| Seed | What holds the lane back | Verdict |
| --- | --- | --- |
| 77120 | Two lanes of 4-slot tasks share a cap of 5. Dues count the fifth slot, which neither can use, so the heavier lane is due a whole task. Whenever it has only one waiting, it is within its share, and passes a sibling that is 300 s behind. | **A bug.** The lane is 95% short, and the ideal's worst error is 17%. |
| 77066 | Tasks of 6 and 7 slots fit only one peer of 8. A fourth lane's 4-slot tasks, which are never slowed and fit every peer, took that one seven times. | **A bug.** A peer was kept for such tasks only if they could fill all its slots. |
| 77171 | Two equal lanes share a cap of 2. One has tasks of 1 and of 2 slots. Its wide task kept the sibling out for minutes, while it waited for a narrow task of its own lane. | **A bug.** The sibling got 7% of its due. |
| 77190, 77073 | Lanes take turns on one GPU peer. In 77190 the first two turns lasted 186 and 376 s. | No bug, as nobody knows a task's length. The ideal is 51 and 33% off too. |
| 77132 | A task needs the memory of one of two large peers. Narrow tasks had reached both within 4 ms of the start. The peer that it reserved drained as it should, but one task there ran for 400 s. | [N66](shares-missed-on-some-mixes.md), still open |
| 77117 | Tasks need a whole peer's memory, and 25 tiny lanes had filled every peer at the start. Four peers drained, and cleared after 2 to 9 minutes. | The same |

## Fixes

**77120.** Under a shared cap, a modest lane's wide task takes its turn by its deadline, while a sibling with nothing running is over a minute behind. Rounding the cap down before it is divided would be more exact, and was not tried. In `FullCapStoriesTest.aLaneGetsItsTurnsUnderACapThatHoldsOneTask` the lane got nothing in ten minutes, and now gets 0.65 slots, where a fifth of the usable four is 0.8.

**77066.** A task that fits elsewhere keeps off the peer if it is wider than what those tasks leave over. On four draws of the run, the lane had under half its due, and now all four pass. The story is `ShortLaneStoriesTest.aTaskThatFitsElsewhereLeavesTheOnlyLargePeerToWiderOnes`.

**77171.** While a sibling is shut out, a wide task goes before it only once in ten minutes. On four draws the sibling had 7 to 28% of its due, and now has 70 to 87%. So those runs still fail. The wide task's turn is never repaid, as its lane inherits the due that the sibling cannot use. The story is `aLaneOfMixedWidthsDoesNotShutItsSiblingOutOfTheirCap`.
