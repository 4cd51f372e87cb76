# Where whole-machine tasks' waits go

Figures are simulated, from one run each. A run has about 40 wide tasks, so its p99 is its longest wait. The trials had two shards, which is quicker to simulate, and count the tasks sent after 120 s. Commit 4b30dffd has every rule behind a flag, and the rough model as `journal/M.java`.

## The problem

In `real-pools/whole-machine-wait.json` the p99 wait had gone from 210 to 260 s up to 349 s, against a target of three times the ideal's. With preemptible borrowers it was 40 s, against the grace period and 2 s. Both files had a violation.

## The limits

We modelled the pool's 258 GPUs alone, with no memory and no messages, and ran each policy on 200 seeds. *Loss* is the part of the other lanes' GPUs that idles or is thrown away.

| Without eviction | Longest wait: median of the seeds (10th to 90th percentile) | Loss |
| --- | --- | --- |
| Ours: drain a machine for each waiting task, and keep 2 | 236 s (163 to 317) | 6.0% |
| That, knowing each lane's distribution of lengths | 224 s (158 to 282) | 5.4% |
| That, knowing when each task will end | 144 s (98 to 194) | 3.8% |
| Drain 7 machines at the first task | 187 s (107 to 263) | 6.1% |
| Drain all 26 at the first task, and keep them | **133 s (80 to 184)** | 68% |

The last row is the floor for a scheduler that idles no machine before the lane wakes, and mixes tasks as ours does. It is five times the target. The first row shows that 210 and 317 s are one scheduler with different luck, so one seed cannot rank two builds.

| Machines kept, for a mean load of 1.8 | No eviction, after 900 s: longest wait; loss | Eviction within 1.5% |
| --- | --- | --- |
| 1 | 152 s; 4.2% | 40 s; 2.7% |
| 2 | 85 s; 2.4% | 21 s; 3.9% |
| 3 | 33 s; 4.0% | 1 s; 5.8% |
| 4 | 15 s; 7.2% | |

Eviction with no budget waits 1 s and loses 4.6% on average, which leaves nothing of the 5% for a bad window or for rounding. The peers [measured 5 to 8%](eviction.md#what-the-budget-costs-and-gains). So we found no policy that meets both that target and promise 4 on this pool.

## What the traces showed

1. **Luck.** The first machine cleared after 175 s and the second after 281 s.
2. **Shards took turns, whatever their tasks' ages.** One task started after 56 s while another had waited 270. A shard that had had nothing waiting counted as having waited longest. Both of the worst preemptible waits, 40 and 77 s, were of tasks that later ones passed.
3. **The lane kept fewer machines than its load.** 1.8 was rounded down to 1, so its queue grew until it drained more. By the model that is worse than keeping 2 for the other lanes too.
4. **Dear evictions.** Clearing a machine cost from 138 to 17,700 slot-seconds, of a budget of 35 a second. A dear one saved a wait of seconds, and left nothing for the next minutes.
5. **A victim did not count its lost work.** A lane of 4-GPU tasks rounds its due down until it is 4% short. Evictions took 2% more, which it did not see.
6. **The violation of the sure share was mostly not standby's,** as we had thought. A burst's last tasks sat beside ordinary GPU tasks, often 8 slots in a gap of 4.

## What was tried

The order of shards does nothing with one shard for each lane, so it has no figure of its own. `WholePeerStoriesTest` shows it alone.

| Preemptible: mean wait; longest, in s | Seed 1 | Seed 2 | Seed 3 | Runs with a lane over 5% off |
| --- | --- | --- | --- | --- |
| Before | 42; 153 | 27; 93 | 17; 53 | 2 |
| Standby rounded to the nearest* | 8.3; 57 | 6.1; 40 | 5.0; 20 | 2 |
| And no dear eviction*, which loses 15 to 31% less work | 3.5; 31 | 5.2; 40 | 3.1; 19 | 1 |
| And lost work counted** | 3.9; 31 | 4.6; 40 | 3.9; 17 | 0 |
| The twin | 17; 100 | 11; 56 | 31; 123 | 0 |

| Not preemptible | Seed 1 | Seed 2 | Seed 3 | Slots busy |
| --- | --- | --- | --- | --- |
| Before | 135; 308 | 85; 273 | 88; 206 | 95 to 96% |
| Standby rounded* | 60; 221 | 81; 278 | 82; 248 | 96% |
| That, draining 6 machines from the second task on* (lost) | 90; 293 | 68; 248 | 90; 288 | 95 to 96% |
| Standby rounded, and bursts kept off reserved peers | 96; 308 | 80; 273 | 92; 255 | 93 to 95% |
| That, and borrowers let onto them (lost) | 75; 257 | 131; 359 | 65; 177 | 99 to 100% |
| The twin | 150; 311 | 108; 229 | 121; 286 | 100% |

Rows marked * also had the first rule below. The row marked ** had the rules of the last trial without eviction.

- **A GPU task waits 5 s before it slows a lane with no backlog.** The sure share was broken about as often. Lost.
- **A GPU lane near its due slows no lane with little backlog.** The same. Lost.
- **Bursts keep off reserved peers.** This ended the cases in which a whole-machine task held three tasks at a third of their speed. It idled about 2% more slots in those runs. We kept it, and widened it to gaps of half a task. Its limits of 1.5 dues and 3 sure shares were chosen to cover this file's burst. A GPU task that comes later can still slow such a task.
- **Draining more at once** gains 50 s in the model, but four runs could not show that. Lost.

## The judge's doubt

Without eviction the wide lane is often 7 to 15% short beyond what is excused. The judge takes a peer to have stopped draining once later tasks hold slots that the wide task needs, even if they can be slowed and so are not in its way. With a copy of the judge that ignores such tasks, 9 of the 13 such runs of these trials are within 5%. That is also why letting borrowers onto reserved peers reads as 23 to 53% short, and why keeping bursts off them passed three runs with no shorter waits. We left the judge as it is, as easing it needs a second reader. Once it is mended, those borrowers are worth another try, for 4% of the slots.

## The take-back

The p99 of 175 ms in `take-back.json` was misread. It is over all watched tasks, and 27,600 of the 28,710 belong to the lane that takes its slots back. The other lanes had a p99 of 10 ms, and at most 40 ms.

On 400 peers, only the last of the twelve batches has that tail. The lane then fills 98.6% of the places that leave borrowers their floor. Two shards had used up their own places, called on peers blindly and were refused, until the decider asked prices. It is 0.2 s against a target of 5, so we changed nothing for it. The tail is gone again in the last run below. That build also has 773de001, which counts crossing grants once; we did not tell that from luck.

## Known issues, and the twin

| Issue | Does the twin have it? |
| --- | --- |
| Commands that sleep | It does not model them. Without eviction no scheduler can hold them back. |
| Whole machines | Yes, with longer mean waits. |
| GPU tasks keep the slots of a lane that falls within its sure share | Yes. On the story's workload both give the task nothing. The twin avoids it on the whole-machine files, where we do not. |
| One small task keeps a second GPU task out | Yes. The GPU lane gets 16 of its 21 slots, and ours 15.5. |
| A wide task waits for long ones | On one of the test's three seeds. |
| Random workloads | Yes, [less often](../docs/performance.md#shares). It does not model pauses. |
| A fiftieth of a slot | No. It is 1.7% off on seed 8, so this is ours. |
| Slowed after a burst has drained | It breaks the sure share too, on `large-pool` seeds 90001 and 90008. |
| A lane that overloads its owners; Linux's cores; peers short of CPU | It models no owner and no CPU. |
| `own-mix` | Gone. The file passes, though we do not know which change did that. |

## As it stands

The kept rules leave random workloads as they were: 14 of seeds 90001 to 90200 fail, where 15 did. Thirteen smaller files of `workloads/` pass, three of them before the merge. The others were not run. The table is of the merge e4438a08. Its twentieth large mix was not run to its end, and the large mixes were not run without these rules.

| Target | Result | The twin | From |
| --- | --- | --- | --- |
| Unseen seeds that fail by 0.6.0's judge: half of 10 to 14%, as the twin | 28 of 478 (5.9%): about half, but above the twin | 23 (4.8%) | `allot swarm --shares --seeds 90001..90478`, and `--twin` |
| By the mended judge: 1%, and no lane under half | **Missed.** 32 (6.7%), and 9 under half | 24 (5.0%), and 6 | The same |
| Mixes on 200 peers with a lane over 5% off: 7 of 20; preemptible, 2 | 5 of 19; 1 of 19. With any violation, 10 and 5, or 11 and 6 by the old judge. The sure share is broken in 7 and 4. | 7; 1. With any, 8 and 3, or 9 and 5. | `--family large-pool --seeds 90001..90019`, and `--preemptible` |
| Whole machines: a p99 of 3 times the ideal's, which is 23 s here | **Missed.** 226 s, with a median of 63 (were 349 and 121). The lane is 10.8% short. Both judges fail it. | 222 s; 112 | `real-pools/whole-machine-wait.json` |
| Preemptible: the grace period and 2 s | **Missed.** 29.5 s, with a median of 5.7 (were 40 and 4.4). Both judges fail it; the mended one only for a task slowed within its sure share. | 52 s; 6.7 | `real-pools/whole-machine-wait-preemptible.json` |
| Stale demand: 5%, and none slowed within its sure share | Met by both judges. The worst window is 2.8% off. | Not run | `stale-demand.json` |
| A preemptible lane of sleeping commands: 5% | Met, just before the merge | Not modelled | `PreemptibleStoriesTest` |
| Take back in 5 s, unnoticed | Met. Its longest wait is 22 ms. Other lanes have a p99 of 10 ms, and at most 19. | Not run | `take-back.json` |
| CPU with 1,000 lanes: 2 times | **Missed.** The simulator took 150 s against 55, on crowded cores. That is only a rough stand-in for real peers. | | `busy-lanes-1000.json`, `busy-lanes-4.json` |

## The finer rules, with their stories

These details held when the manual was shortened for 0.9.0.

| Rule | Story |
| --- | --- |
| A lane whose whole tasks take under 10 s makes up for a wait by holding as many as it can pay for. | `GpuRepayment` |
| On scarce peers, a lane must be half as far behind as one more task would put it ahead. | None |
| Tasks that can make way, that fit beside the wide task, or that take under 4 s and should end in time, may use reserved room. Once one that was taken for brief has proved long, no more are let in on that guess. | `BlockedTasks`, `PeerRoomTest` |
| A lane with a clearly earlier deadline may take reserved room. After a minute it may do so only if it has lately gone without more of its due, or its task is wider. | `Placement`, `ShortLane` |
| Once a task's turn has come, its lane's later tasks leave it the room that they free. That is at once for a higher priority, after 2 s if it needs more slots or devices than they do, and after 20 s if it needs fewer. | `WideTask`, `PassedTask` |
| While a wide task waits for a peer, tasks that take under 10 s may use its room under a cap or in the sure share. While it waits for room under a cap, one task of its own lane may use that. | `BlockedTasks`, `ShortLane` |
| Clearing a peer idles slots, so a lane does it to round its due up only if it has lately been 4% short. | `WholeTask` |
| A lane that runs 3.5 or 4 whole-machine GPU tasks on average keeps 4 peers on standby. On a large pool it keeps up to 6, the mean and its square root, as a thousandth of the peers that fit may be spare. Rounding up may idle a sixteenth of those peers. Tasks that can be slowed use their slots. They are given up after two minutes with no task. | `Standby`, `WholePeer` |
| A task counts against a cap while it starts, and the lanes under the cap share that loss by weight. | `FullCap` |
| A task that cannot be slowed, or that has a whole peer, keeps its slots while it is suspended. | `PausedSlots` |
| A lane with little backlog keeps its long, wide tasks off peers that could give them only half their slots, or that are being cleared for a GPU task. It does so for a minute at most, or until it has lately been 4% short. | `WholePeer`, `WideTask` |
