# Among sixty teams, a small lane kept what it took at first (fair-5)

**Found by.** A model tester of shares, on four real peers.

**How it showed.** Sixty backlogged teams at 3:1 began together on 384 slots. Over ten minutes a small lane of long tasks got 92% too much in one run, and 103% in another. 0.6.0 was 0.8% off. The share swarm had no such case, so we added `--family many-teams`. Of its first ten seeds seven failed, with lanes up to 246% over. Teams that arrive one by one were worse than teams that begin together.

**Cause.** There were three.

1. A lane that wakes first takes the idle pool, as it should. A worker slows its tasks only if other tasks want the slots, and the other lanes start beside it only when they are short. Ten slots too many for one lane are a sixth of a slot for each of the others, and the lag that they have in common is left out on purpose. A rule for this case existed, but it applied only to lanes that are due a sixteenth of the pool. Among sixty similar teams there is none.
2. Until its tasks were slowed, which took about a second, a lane that is due 1.7 slots ran 105. That is a minute of its due. Its lag was then cut at 8 s, as its due had not yet fallen under the 2 slots at which it may be 24 s ahead, so most of the lead was forgiven.
3. A lane that is short by a little waits 1.5 s for an offer before it slows others. A small lane of short tasks began that wait anew after each start, so it stayed at the bound of its lag, and 9% short.

**Fix.** While some lane is overserved, every lane that is due a slot starts beside it, up to a tenth more than it can pay for. They [ask for prices in turn](thousands-of-tiny-lanes-stalled-the-pool.md). A lane that is 2 s behind the others waits for no offer. A lane that holds eight times its due remembers a lead of 24 s. A shard tells its workers at once when their weight has halved, and not in its next tick.

**Test.** `SmallTeamsStoriesTest`.

**Not built.** Holding every waking lane to its sure share for 0.6 s would prevent the lead, but would delay each lone burst on an idle pool. A speed limit for overserved lanes would work only on tasks that the peer itself times, as slowing a command lowers only its CPU weight.

**What failed.** At first only the 16 largest lanes started beside an overserved one. That passed the first story, and failed on real peers, where a lane was still 104% over. The simulator's disks were too quick. With syncs of 10 to 80 ms it showed the same, since slots then change hands slowly and the slowed tasks have them meanwhile. The family now draws slow disks. These are the worst errors over 100 s, from one run each:

| Who starts beside an overserved lane | Syncs of 10 ms | Of 80 ms | Tasks ever slowed | Slots busy |
| --- | --- | --- | --- | --- |
| The 16 largest, up to 5% more | +101% | +79% | 10%; 9% | 99.86%; 99.87% |
| All, up to 5% more, with the third cause mended | +3.7% | +2.6% | 23%; 14% | 99.84%; 99.86% |
| **The same, up to 10% more** | 1.7% | 2.0% | 24%; 14% | 99.84%; 99.86% |

With that, two lanes of `many-light-lanes.json` were 5.7% short, having lost lag at its bound. Lanes that are due under a slot may now be 24 s behind, as they could be ahead. We judged that on the file's own seed alone.

**A wrong guess.** We thought that the lane's own account missed its lead, because its due was stale. The trace showed that it saw most of it, and that the bound then threw it away.

## The grab itself

After that fix the find's script still called a lane 19 to 39% over, while `allot usage` had it at 99.7%. We first blamed stalls, and had a worker keep freed slots for 2 s from a lane that is far ahead. That changed nothing, and was dropped. We then blamed the script, which was half right.

The script spreads each task's work evenly over its time. A task that was slowed in the window, and ran at full speed while the script cancelled the others, is so counted inside. But only a lane with very many slowed tasks is overstated, and that state breaks the promise of completed service. In a run of 240 s, a lane that was due 1.6 slots started 29 tasks at once, and **finished none**. The script called it 13% over.

**Cause.** A paused lane asks for nothing, so it counts as within its share, and its shards hold budgets for the whole idle pool. They spent those when it was resumed. Other lanes waited only 10 ms for news that takes up to a second. 0.6.0 had [a rule for lanes that wake together](../fair-order.md#lanes-that-wake-together), which was lost with the deciders.

**Fix.** `Rush` brings that rule back. If a peer sees two lanes begin to ask for over twice their sure shares within 1.2 s, it keeps each to its sure share and to the slots that workers offer, for that time. A view wakes all the lanes that it resumes in one round. Workers now also hear when a lane stops paying for its tasks' floor. They did not if its weight was already the least, and a lane then kept 2.3 times its due for 25 s.

**Tests.** `SmallTeamsStoriesTest.teamsThatAreResumedTogetherEachCompleteTheirShare`, and `SchedulerTest` for the floor.

**Cost.** A lone burst loses nothing. On a simulated idle pool of 30 teams, the slots idled for 0.47 s on average if two woke together, 0.36 s if five did, and not at all if all did. Tasks within a sure share start as soon as before. Others may wait up to 1.2 s longer.

**What failed.** With a limit of 0.6 s, a lane on real peers still took five times its due, just after it ended. Without the common waking, the unchanged script held on four seeds, and seed 15 was 5.7% off with a lane of 12 slowed tasks. We infer that it woke alone, before its owner's tick, as a lane does in the story.

**Results.** With the common waking, the unchanged script holds on seeds 21, 22 and 23, run side by side on six full cores. The worst lanes are 2.3, 1.3 and 0.6% off. Two more seeds and the control were stopped early to free the cores.

One run had the teams resumed 0.3 s apart, a small lane of long tasks first, with the window beginning 5 s after the last. Its peers ran with `--record-runs`. By those records every lane was within 2.4%. But the first lane finished no task, and the script's own measure called it 88% over.

Later, seeds 31 and 32 held too, at 1.7 and 0.6%. After [further mends](lanes-left-short-in-the-swarm.md), seeds 42, 43 and 44 gave 0.9, 0.7 and 2.3%. With teams that came one by one, seed 41 was within 4.6% by the run records. Its first lane again finished no task, and the script's own measure called it 62% over.

**Still open.** A team that is alone for a moment borrows the idle pool, as it should. If sixty others then come, it gets its share of progress, but spread over so many tasks that it may finish none in ten minutes. That is K58, in `MissedSharesTest.aLaneOfLongTasksCompletesItsShare`. [Running the oldest first](../slowing.md#even-slowing-against-oldest-first) was tried earlier, and only halved the error.

Of `--family many-teams` seeds 31 to 35, four were within 1.5%. In seed 32 a small lane with very many slowed tasks was 15% over, which the judge passed. We did not trace it, or run it on an earlier build.
