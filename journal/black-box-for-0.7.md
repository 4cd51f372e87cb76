# The whole black box, for 0.7

The black box had not run whole since the deciders, worker-only peers, levels, backups, files and images came. A tester who wrote none of them ran all 166 scenarios, and looked into each failure.

No check found a lost task, a wrong result or overspending. The failures were about shares, speeds and times, one operator's command, and the removal of a starved peer.

## The first pass

Each scenario ran once, with seed 1, and `drawn-mix` with seed 4. The commits were `6ec30c84`, `12467c11` and `12d2c0a2` in turn. Most ran three or four at a time on eight cores. That is more than the one for four cores that the black box asks for, and the cores were often under 5% idle. The real programs had 13 cores, and `uneven-cpus` had 8.

151 passed, and these 15 failed.

| Scenario | What it saw | Cause |
| --- | --- | --- |
| `slowed-failures` | Two tasks within the sure share were slowed for 0.2 and 0.6 s. Starts took 2 s. | [A task counted twice](#a-task-counted-twice), mended. Plain reads took 0.6 to 0.9 s meanwhile. |
| `sixteen-processes` | A borrower stood still for 1.6 s. | [A lane that shrinks](#a-lane-that-shrinks-to-its-sure-share), mended. |
| `machine-never-returns` | `allot recover --shard 0` said that nothing waits. | [A new term forgets the wait](#a-new-term-forgets-the-wait), mended. |
| `upgrade-stopped` | Jobs differed after the upgrade. | The scenario did not know the new counts `skipped` and `held`. It now requires both to be 0. |
| `uneven-cpus` | Light lanes were 19% under and 9% over. | [Open](#bursts-of-light-lanes). |
| `uneven-cpus-ten-minutes` | Light lanes were 31% and 16% over, which breaks the promise. Another was not kept backlogged, and the worst error was 40%. | The same, probably. The pool also went through 547 views. |
| `mass-start` | The 75 newcomers were admitted in 5 minutes, where 4 are allowed. One healthy peer was removed, and the pool was not healthy within 60 s. | Not traced. That peer's round trips took 49 s. We did not check that the four cores were free of other work. |
| `gpu-label` | A lane held 6.43 GPUs of its 6. | [Open](#a-late-repayment). |
| `shares` | 8.5% off over 30 s. | [Repayment of a cold start](#a-cold-start-is-repaid-inside-the-window). |
| `memory-placement` | A small task was slowed for 0.4 s. | Open. Its lane's large tasks were over their sure share of the one large peer, and it started there. By our reading, only gossip tells that the lane is due its small tasks in full. |
| `memory-quarter`, `memory-unused`, `memory-wanted-late` | The last starts took 1.1, 1.8 and 1.4 s, where 1 s is allowed. | [Open](#the-last-starts-of-a-take-back). |
| `grace-in-faults` | Four tasks had not saved. | They had their 6 s, but got only 1.1 to 1.8 s of the 2 s of CPU that they need. |
| `workers-vanish` | An acceptance took 1.04 s, where 1 s is allowed. | Not traced. Submissions through all three stable peers took up to 1.15 s, in the 3 s after the workers went. |

We ended `mass-start` during its closing reads, when its memory passed 11.5 GB, so its record was not checked.

We also ran `rolling-restart --previous` with 0.6.0, which cannot pass, as the two releases never talk.

## A task counted twice

A shard may start a task within its budget while a grant for that task is on its way. The decider then counted both. So a lane that asked for exactly its sure share of 9 slots seemed to ask for 10, and its tasks lost their guarantee until the shard had answered.

Our first story froze each simulated peer for up to 80 ms at a time, and none of 200 seeds failed. With up to 150 ms, shorter gaps, and the two lanes waking within 0.3 s, 44 of 600 did. A grant for which the shard has no task left is now no demand, and none of the 600 fails. It still counts against caps. `StutteringPeersStoriesTest` keeps 60 seeds.

## A lane that shrinks to its sure share

Three borrowers shared the one slot that lenders had left on their peer. When the lane's other tasks ended, it asked for no more than its sure share, so all three became guaranteed. Guaranteed tasks are served in order. The first got the slot, and the others got nothing until it ended, which with long tasks could be hours.

Tasks that become guaranteed while they are slowed now leave each other a tenth. In `ShrunkenBorrowerStoriesTest` their speeds were 1, 0 and 0. Each now has at least 0.1, and both lanes get what they got before. We did not try equal speeds. The share swarm has not been run on this change alone.

## A new term forgets the wait

A view says that a shard waits for an operator only once its owner has tried for 3 s in the present term. A slow peer was swapped out 1.3 s before the operator came, and only 7 shards could be forced. For the others the answer was that they were not waiting.

`--all-shards` already waits for that in the command line. We could have made the scenario use it, but `--shard` and HTTP would still have misled. The peer now holds its answer for up to 8 s if it has just seen that shard wait. `WaitingShardStoriesTest` failed before.

## Bursts of light lanes

In `uneven-cpus`, a lane that is due about 20 slots had 76 for four seconds, and then about 1 for thirteen. The window's edge cut between the two.

We guessed that pacing empties an owner's queue, which releases the lane. `351d02b3` kept the pace while the pool has slots to spare. The scenario was still 12% off, with bursts of 120 slots, and had 889 slots in use against 1,523. Each is one run, and the second had 122 views against 70, and a unit test beside it for some seconds. We removed the change.

A lane that is not ahead has no pace at all. [The brake](brake.md#a-lane-that-takes-everything-at-once) had the same fault, and letting such a lane only double its claims mended most of it. Try that next. One run of 0.6.0's `uneven-cpus` on the same cores failed too, 129% off, with its heavy lane not kept backlogged.

## A late repayment

A lane had waited 8 s for its 6 GPUs. It held a seventh for 10 s, then none for 27 s, and then one again for 14 s. A lane of whole tasks is owed a start only while it is under its due. If that due is a whole number, only the noise of claims in transit lets it make up its lag.

In the simulator the lane has 5.14 GPUs over its first minute. Letting a lane of brief tasks start what it can pay for gave 5.53. That is half a mend of a rule that all GPU lanes use, and we had no cores for the share swarm, so we left it out. `GpuRepaymentStoriesTest` is expected to fail.

## A cold start is repaid inside the window

`shares` judges 30 s, from 5 s after a new pool gets its load. In the failed run the cold peers filled about half of the slots in those seconds, and the lane of long tasks had nearly half of that, where a third was due. It gave that back inside the window. Alone on eight cores the scenario passed, and `shares-ten-minutes` was within 0.4% on three.

The simulator shows the same with syncs of 100 ms in the first 5 s: 5.4% off, where 0.6.0 has 2.1%. We tried leaving the lag that all lanes have in common out of the budgets of a full pool.

| Five seeds, 30 s | Mean worst error | With the change | Tasks slowed | With the change |
| --- | --- | --- | --- | --- |
| No stall | 2.2% | 1.8% | 3 to 8% | 1 to 6% |
| After a stall of 4 s | 6.1% | 5.7% | 12 to 16% | 4 to 7% |

So that is not the cause. It may be worth having for the fewer slowed tasks, after a run of the share swarm.

## The last starts of a take-back

A price is good for one start that slows others, so the last starts go in turn. We froze each simulated peer again and again, and timed the last start on 60 seeds. These are the median and the longest, in ms.

| Frozen for up to | 9 of 12 slots | 11 of 12 | 9 with `--no-suspend` |
| --- | --- | --- | --- |
| 1 ms | 13; 25 | 26; 49 | 40; 43 |
| 9 ms | 35; 70 | 68; 111 | 139; 686 |
| 39 ms | 170; 319 | 298; 529 | 634; 1,132 |

The wait grows with the peers' delay, and `--no-suspend` has the longest chain. We changed nothing.

## Later runs

These are all the other runs. Each had about four cores or more, and `db536416` has all three mends. A pass here does not undo a failure above. `sixteen-processes` was not run again after its mend.

| Commit | Verdict | Scenarios |
| --- | --- | --- |
| `12467c11` | Passed | `upgrade-stopped`, `shares` |
| `12d2c0a2` | Passed | `memory-quarter`, `slowed-failures`, `memory-placement`, `machine-never-returns`, `no-suspend`, `memory-unused` |
| `db536416` | Passed | `machine-never-returns`, `split`, `storm`, `two-of-five`, `whole-pool`, `grace-in-faults`, `power-cut`, `pauses`, `quick-restarts`, `workers-vanish`, `owner-killed`, `owner-vanishes`, `laggard-survives`, `gpu-label`, `slowed-crashes`, `slowed-split`, `upgrade-stopped`, `slowed-failures`, `workers-split`, `memory-quarter`, `memory-placement`, `live-backup`, `whole-pool-bad-disks`, `roll`, `rolled-back`, `no-majority`, `memory-wanted-late`, `split-three-four`, `one-way`, `memory-unused`, `operator-recovers`, `at-most-once-losses`, `no-suspend`, `share-back`, `slowed-caps` |
| `db536416` | **Failed** | `shares`, `slowed-endings` |

The later failure of `shares` was 7.3% off, alone on five cores. It began as the first did. In both, the shares also swung when four views passed, about 30 s after the load began: the lane of long tasks fell as low as 8.5 of its 13.3 slots, and another rose to 17. We did not trace that swing.

In `slowed-endings`, a fourth lender's task filled a peer of four slots while another peer had only two. The four borrowers there had under a tenth of their speed for 1.2 s, where 1 s is allowed. We did not trace why it went there.
