# One lane's letters held up other lanes' followers

Id: review-4 of 0.9.0. A model reviewer found it.

**How it showed.** 4,000 jobs followed the same 100. Other lanes' pipelines of two short steps took over 40 s.

**Cause.** Two shards had one line of letters, whatever the lane. Each verdict also loaded its parked queue, and so parked another.

**Fix.** From level 8 each lane has its own line, which waits only until the older, shared one is empty. A receiver takes letters one by one in their lane's turns, which commits pace. A verdict that leaves a parked queue waiting only rewrites its row.

**A wrong guess.** Lines and turns alone seemed enough, but pipelines still took up to 6.4 s and 2.6 s in two runs, with medians of 0.6 and 0.8 s. A profile showed only a quarter of the time inside the turns. Most of the rest went into writing, copying and storing what they had caused. With the pacing and the lighter verdicts, which were not measured apart, the median was 0.12 s and the worst 1.0 s. Other work shared the cores in all three runs.

**A second fix.** One peer was passed over in that last run, while the requests of 50,000 waits came in. The longest steps were then 40 to 70 ms, most of them in the peer that took the request, and collections of garbage took up to 90 ms. That peer now takes 2,000 waits in a step, and looks for a cycle only among the request's own jobs. A home enters and settles a job's waits 2,000 at a time, which took its largest step for 40,000 from 4.7 MB to 0.9 MB (`StepSizeStoriesTest.oneRequestGivesAJobVeryManyWaits`). In one run on three crowded cores, the stable peers logged no change of view, and pipelines took up to 1.3 s.

**Test.** `StepSizeStoriesTest.oneLanesLettersHoldUpNoOtherLanesFollower`, which failed before, and `LaneTurnsTest`.
