# Backlogs under half their due (seeds 77001 to 77200)

**One cause is mended.** Six of these random workloads left a backlog under half its due on 0.9.0, and seven after the change to surges. We traced one of the seven, and read the workloads of five more, and the reports of two of those.

| Seed | What holds the lane back | Verdict |
| --- | --- | --- |
| 77120 | Two lanes of 4-slot tasks share a cap of 5. Dues count the fifth slot, which neither can use, so the heavier lane is due a whole task. Whenever it has only one waiting, it is within its share, and passes a sibling that is 300 s behind. | **A bug.** The lane is 95% short, and the ideal's worst error is 17%. |
| 77073, 77190 | Lanes take turns on one GPU peer, with tasks of up to ten minutes. | One turn is most of a window. The ideal is 33 and 51% off too. |
| 77066 | Four lanes of wide tasks need the only large peer, where one runs tasks of 4 to 10 minutes that cannot be slowed. | Probably the same. |
| 77117, 77132 | Tasks that need a peer's whole memory wait for tasks of up to ten minutes to leave. | Probably [N66](shares-missed-on-some-mixes.md). |

**Fix, for the first.** Under a shared cap, a modest lane's wide task takes its turn by its deadline, while a sibling with nothing running is over a minute behind. Rounding the cap down before it is divided would be more exact, and was not tried.

**Test.** `FullCapStoriesTest.aLaneGetsItsTurnsUnderACapThatHoldsOneTask`. The lane got nothing in ten minutes, and now gets 0.65 slots, where a fifth of the usable four is 0.8. So it is still short. The seed itself had been redrawn by then, and passes either way. Of the seven seeds with groups, caps and widths, the same three fail with and without the fix.
