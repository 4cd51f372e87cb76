# Starved machines make many views, and go on taking tasks (N52, N53, open)

Both were known issues of 0.7.0, from runs of real peers on crowded cores. A model reproduced each in a story, and tried mends. `StarvedMachineStoriesTest` has an expected failure for each.

## Views (N52)

**How it shows.** Five simulated peers with a backlog were killed and started. Some were then stalled for random times, for 70 s. The table gives the range of three seeds. A pool with no stalls starts 700 tasks in 5 views.

| Stalling peers | Mean stall | Mean time awake | Views | Tasks started |
| --- | --- | --- | --- | --- |
| 5 | 0.8 s | 0.1 s | 4 to 9 | 280 to 292 |
| 5 | 1 s | 1 s | 25 to 36 | 349 to 393 |
| 2 | 0.2 s | 1 s | 2 to 5 | 691 to 698 |
| 2 | 1 s | 1 s | 51 to 63 | 557 to 585 |
| 2 | 1 s | 5 s | 34 to 48 | 652 to 660 |

**Cause.** I first guessed at even starvation, which makes few views, as a starved peer doubts itself first. The 66 views of the report fit a pool in which only some peers stall. The others then rightly find them silent for seconds. There were six to nine suspicions in the worst row, and each takes several views, as shards move away and back.

| Try | Views in the last two rows | Tasks started |
| --- | --- | --- |
| None | 34 to 63 | 557 to 660 |
| A sentinel that has stalled within 20 s takes no doubt. | 34 to 57 | 585 to 660 |
| A peer's allowance does not decay within 20 s of a stall. | 38 to 63 | 557 to 661 |
| Every peer waits 4 s longer before it accuses. | 6 to 44 | 530 to 676 |

Only the last cuts the views. It finishes no more work, at 599 tasks on average against 613, and it fails three cases of `FailoverTest`. While it lasts, a stall cannot be told from a death, so fewer views mean a slower takeover. All three were undone.

On real peers, `job-limit-in-faults` shared one core with two spinning processes and a build. It made 30 views in five minutes, with three logged suspicions or restorations, and ran out of time before it had stored its tasks. That shows slowness, and not the churn.

## Tasks (N53)

**How it shows.** One of ten simulated workers took 5 s for each launch. Of a trickle of 600 tasks it still got 37, while the others had room.

**Cause.** An offer says that a slot is free, and nothing of how late launches are.

**The try.** `LaunchHealth` set a worker aside, for four times the delay, after a run that had been held up for over 1 s. The slow worker then got 15 tasks. But with all ten workers slow, the pool started 199 of the 600 tasks, where it had started them all. A worker cannot know whether another is quicker, so it was undone. A mend needs the delay in each offer, and owners that rank by it.

**Not tried.** The waits of other lanes while 4,000 workers fill, and the commands that ran their first line a minute late, were not reproduced.
