# What the ideal scheduler is

Every report sets the pool beside a central scheduler with no delay and no preemption. The fairness
promise leans on it too: the stricter reading is judged only where the ideal is within 3%. An ideal
that is worse than it could be excuses the real scheduler.

All figures here are simulated, on each file's own seed.

## Options

1. **Level by level.** At each node, take the child with the least service for its weight, with a 10 s
   deposit for each running task. A waking lane is moved up to its siblings' level. Commit `a78c6a6`.
2. **The same, but lag survives idleness.** Tried for a few minutes and not committed.
3. **Leaves compete directly.** The tree only sets each leaf's due, every 100 ms, by max-min under the
   present demand. A free slot goes to the leaf with the least (service − due + deposits) / due.

In all three, a lane that asks for no more than its share goes first.

| worst share error | 1 | 2 | 3 |
| --- | --- | --- | --- |
| `stale-demand.json` | 22.95% | 18.82% | **0.85%** |
| `bursts.json` | 1.45% | 0.94% | 0.56% |
| `larkspur-400.json` | 1.02% | 1.28% | 0.97% |
| `main-job.json` | 0.61% | 0.70% | 0.46% |
| `thin-lanes.json` | 0.20% | 0.20% | 0.20% |
| p99 start wait, `larkspur.json` | 9.7 ms | 9.4 ms | 9.6 ms |
| median time to share, `stale-demand.json` | 1.2 s | 0.8 s | 0.2 s |

## What went wrong

Option 1 passed its test on `larkspur.json`, and the 23% showed only when it was run on every file. The
first guess was that a lane lost its lag each time it fell idle. Keeping the lag gained just 4 points.

The table of lanes gave the cause. `interactive/ads/t1` is on for 10 s in 17 and is due 254 slots on
average; it got 202, and each backlogged sibling got 19% too much. Its group was at its share, so the
lane could have only the slots that its siblings freed, and their tasks last up to a minute. No credit
helps a lane that is already given every slot that its group frees.

Option 3 lets it take a slot freed anywhere. The group runs over its share for a few seconds, and the
siblings repay as their long tasks end. It costs a scan of all leaves for each start.

No gossip is involved in any of this. So on `stale-demand.json`, a real scheduler that picks level by
level with this deposit can be expected to fail even with fresh demand.
