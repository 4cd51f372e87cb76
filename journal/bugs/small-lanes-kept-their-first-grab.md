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

**The find's measure overstates slowed lanes.** It spreads each task's work evenly over its time. A task that was slowed in the window, and ran at full speed while the script cancelled the others, is so counted inside. In a window of 4 s it counted 453 slots in a pool of 384, and the workers' run records 382. After the fix, with teams arriving 0.3 s apart, it called a lane with 105 slowed tasks 39% over. `allot usage` had that lane at 99.7% of its due, and all sixty between 99.1 and 100.3%.

We first believed that figure, and blamed stalls. So we had a worker keep freed slots for 2 s from a lane that is far ahead. The script failed as before, and the rule was dropped.
