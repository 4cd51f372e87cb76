# The scheduler's twin

When the peers miss a share, the fault may lie with them, the workload or the judge. The [ideal scheduler](ideal-scheduler.md) cannot tell which, as it pours each group's slots into one heap and slows nothing. The twin is a central scheduler that keeps to the same physics as the peers, and whose runs go to the same judge. It follows the five rules of an earlier throwaway model, which failed 22 of seeds 60001 to 60300. The twin fails 23 by that judge. It runs and judges 400 seeds in 25 s on four cores, which made it the tool for [mending the judge](mending-the-judge.md).

It has no delays, faults, grace periods or pauses for memory, and it knows a task's peak memory. All figures are one run a seed. Differences of five seeds in 300 are chance.

## What we changed in the rules

These were tuned on seeds 61001 to 61400, by the mended judge as it then stood. Together they took 32 failures to about 20. Each figure is the change when that rule alone was left out of the set, or added to it.

| change | effect | kept |
| --- | --- | --- |
| Start nothing more by slowing where the lane's own tasks are slowed. One peer had piled up 56 slots of one lane. | 7 fewer | yes |
| A wide lane does not keep a scarce peer that another lane needs more, and long tasks stay off it | 2 fewer for each | yes |
| A lane that holds nothing remembers 300 s of lag, like one that rounds. Otherwise those outbid it for ever. | 1 fewer, and 2 fewer under half | yes |
| A starved lane's reservation is not taken over | none | yes, as it cured a traced case |
| Never move a reservation | none here; 9 failures of 20 to none where a wide lane wakes | yes |
| Backfill only with tasks of under 10 s. The mean of ended tasks is far too low early on. | 5 of those 20 to none | yes |
| Only brief tasks may take over a reservation | 1 more | no |
| A lane that is far behind may always slow a wide task | none | no |
| Never slow a lane that holds no more than its sure share | 1 more | no |

Sparing scarce peers went wrong twice. A claimant that was at its cap held a whole pool idle, and one that had no free GPU idled half the slots of large machines. A claim counts only if the claimant could use the peer.

## What each rule is worth

Failures on seeds 60001 to 60300, by the old and the mended judge.

| without | fail | off by half | a backlog under half |
| --- | --- | --- | --- |
| (nothing) | 23 / 20 | 4 / 2 | 11 / 7 |
| `slow` | 226 / 209 | 128 / 109 | 68 / 59 |
| `lag` | 144 / 143 | 13 / 9 | 23 / 18 |
| `reserve` | 25 / 25 | 12 / 10 | 18 / 13 |
| `no-harm` | 22 / 21 | 6 / 3 | 16 / 12 |
| `spare` | 23 / 22 | 5 / 3 | 13 / 8 |
| `pack` | 23 / 20 | 3 / 1 | 9 / 7 |
| `backfill` | 18 / 19 | 2 / 1 | 10 / 7 |
| `quota` | 21 / 18 | 3 / 1 | 9 / 7 |
| `keep` | 18 / 14 | 5 / 0 | 11 / 7 |
| (nothing, all preemptible) | 18 / 16 | 4 / 2 | 7 / 5 |
| `budget`, all preemptible | 43 / 44 | 4 / 4 | 7 / 6 |

Slowing and lag are nearly everything. Reservations and doing no harm matter to the worst cases, and eviction needs its budget. `keep` looked harmful, but on seeds 70001 to 71000 the twin failed 74 with it and 73 without, by the old judge. The mended judge fails 65 of those.

| `large-pool`, seeds 1 to 20 | fail | off |
| --- | --- | --- |
| 0.6.0 | 12 / 8 | 12 / 8 |
| the twin | 8 / 7 | 7 / 5 |
| without `reserve` | 10 / 9 | 10 / 9 |
| all preemptible | 3 / 3 | 0 / 0 |

`large-machines` is harder. 0.6.0 fails 29 / 28 of seeds 1 to 40, and the twin 14 / 10 of seeds 21 to 40. On its seeds 1 to 20 the twin most often slowed a task whose lane had since fallen within its sure share, beside tasks that could not give way.

## Whole machines

`real-pools/whole-machine-wait.json` sends a task of 88 slots and 8 GPUs every 20 s, on average. Its p99 rests on 31 tasks.

| scheduler | p99 wait |
| --- | --- |
| the ideal | 23 s |
| 0.6.0 | 577 s |
| the twin | 222 s |
| the twin, preemptible borrowers | 52 s |
| the same, with 0.3 times as many wide tasks | 6 s |
| preemptible, with no budget | 0.25 s, but two lanes miss their 5% |

We had expected eviction to bring the wait to nothing. But clearing a machine every 20 s wastes more than 1.5% of the victims' dues, so the budget sets the wait. No central scheduler that we tried comes within three times the ideal without eviction, since the ideal never has to clear one particular machine.

## Two more workloads

`take-back.json` first sent its 27,600 tasks at once, to peers with no CPU cost. 0.6.0 started them all within about a second, where another harness had seen a tail of 18 s. On 400 peers, the longest wait was 85 ms so, 343 ms with a CPU cost and links of 1 ms, and 1.9 s once the tasks also came in twelve batches. In that form the 4,000 peers' longest wait is 4.8 s, and other lanes wait up to 635 ms. So the file shows the tail, but not all of it. It takes five minutes and ran in a heap of 8 GB.

`busy-lanes-1000.json` cost 2.7 ms of CPU a task on real peers, and `busy-lanes-4.json` 1.7 ms. Those were single runs on four crowded cores. The figure covers all of a peer's work, so it hides much of what choosing a lane costs. The worst share error was 32% with 1,000 lanes, over one minute.

## Its rules

These details held when the manual was shortened for 0.9.0.

The twin is one central scheduler with no delays, which runs a seed in a fraction of a second. It never knows a task's length in advance, and it takes no fault but a reweight.

If it passes a workload that the peers fail, the peers could do better. It has five rules:

1. Lanes start tasks in order of deadline, from a bounded lag (`lag`).

2. A task that cannot be slowed is owed a start only within its lane's due, rounded up while the lane is behind (`quota`).

3. Tasks are packed tightly (`pack`), and long ones stay off scarce peers that others wait for (`spare`). A wide lane keeps its room from one task to the next (`keep`).

4. A wide task reserves the peer that should clear soonest and stays with it (`reserve`). Brief tasks may use that peer meanwhile (`backfill`).

5. A task may start on a full peer (`slow`) if it slows only lanes that stay better off than its own (`no-harm`).

It evicts preemptible borrowers, youngest first, where slowing cannot help. A victim's lane keeps 90% of its due, and loses work at no more than 1.5% of it (`budget`). A task that has been evicted ten times is spared.
