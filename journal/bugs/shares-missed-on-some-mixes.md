# Shares are missed on some mixes of tasks (K51, K52, K54 to K62, K69)

**Open.** The models that built 0.5.0 found these with `allot swarm --shares`. [What cannot be squeezed](../what-cannot-be-squeezed.md) has the causes and all that was tried. K51 is their sum: 144 of 1,000 seeds failed then, and 65 of 500 others do now. [Shares when tasks differ in shape](../mixed-shapes.md) has the later mends, the tries that failed, and what is left of each cause.

Replay a seed with `./allot swarm --shares --seeds N`. The figures are from `0618dd11`, and the tests are in `MissedSharesTest` unless another class is named.

| Id | Cause | Shown by | Test |
| --- | --- | --- | --- |
| K52 | Room for a wide task is gathered too slowly, or narrow tasks refill it. | Seed 552: 2.45 of 7.11 slots. Also 768 and 585. | `aLaneOfWideTasksGetsItsShare` |
| K55 | A task within its sure share is slowed. [Two](slowed-within-its-sure-share.md) [causes](stranded-behind-gpu-tasks.md) are mended. | A task that was stranded while its lane was over its share. | `UnfairStoriesTest.aTaskRunsAtFullSpeedOnceItsLaneHasFallenFromOverItsShare` |
| K56 | A task is paused for memory. [One cause](paused-for-a-peers-last-memory.md) is mended. | Seeds 40304, 40423 and 298: pauses of 60 to 97 s. | `aTaskThatGrowsIsPausedForAtMostAMinute` |
| K57 | One start passes a trickle by, and holds a scarce peer. | Seed 87: 0.03 of 0.50 slots. Also 64, 19 and 6. | `aTrickleThatNeedsScarcePeersGetsItsShare` |
| K58 | A lane that runs many long tasks slowly finishes few. | Seed 810152: 65% short. Seeds 44 and 608 come and go. | `aLaneOfLongTasksCompletesItsShare` |
| K59 | Offers chase lanes that have gone to sleep. | Two lanes that come and go, with gossip 2 s late: 16% off. | `lanesThatComeAndGoGetTheirSharesThoughGossipIsLate` |
| K60 | Tiny lanes take up what the heavy one is short of. | `many-light-lanes.json`: 9% off. | `lanesThatAreDueAFiftiethOfASlotGetIt` |
| K61, K69 | Lanes wait behind another's starts at owners that are short of CPU. | Lanes that ask for 24 slots of a mostly idle pool get 11 to 17. | `BusyOwnersTest.theOthersGetTheSlotsThatTheyAskForInAPoolThatIsMostlyIdle` |
| K62 | Real peers are 9 to 12% off over 8 to 16 s. | `main-job` and `short-tasks`. | None. The promise is for ten minutes. |

When they were traced again, seeds 87 and 19 turned out to have wide tasks in the trickle's way too. The test for K61 and K69 shows their likely cause. K61's own workload, `short-of-cpu.json`, is too slow for a test, and missed by too little to fail every time.

At 0.7.0, K56 was numbered N71, and K61 and K69 were N72. N69 is the error of shares when the peers' CPU limits starts, whose figures and designs are in [sharing starts](../sharing-starts.md). No mend of these three was tried for 0.8.0.

Seeds 10, 37 and 62 now pass, which may be chance, as any change reshuffles a run. For that reason a test has several seeds, and ends at the first that shows its fault.

## Traced after 0.7.0

| Id | Cause | Test |
| --- | --- | --- |
| N66 | Nobody knows how long a task will run. A lane of whole machines reserved half of six peers, and the first cleared after about 400 s. | `aLaneOfWholeMachineTasksGetsItsShare` |
| N68 | Tasks do not move. When a burst has drained, what is left of it may share peers with another lane's sure share, while other peers idle. The lane had 6 of its 8 slots. | `LostSharesStoriesTest` |
| N70, N88 | A lane is 4 s behind or ahead when its due falls to a tenth, which makes that 40 s. Seeds 62 to 64 now pass by chance: 4 of 22 later seeds fail. | `soTheyDoInEveryRun` |
| N74 | Work that is lost with a worker is lag, and only 8 s of it are repaid. The lane was 9% short. To repay it all would spoil the next ten minutes. | `LostSharesStoriesTest` |
| N76 | In seed 70591, a lane's wide bursts wait for memory anew each time, for up to 40 s. It is 49% short. | `aLaneOfWideBurstsGetsItsShare` |

Two tries failed. For N70, scaling a tiny lane's lag with its due moved the error to the windows that begin before the fall, and three seeds of four failed, against two. For N75, keeping reservations while a shard is doubted changed nothing, as no shard was. We tried nothing new for the other four, and did not rerun the other cases of N76.

These seeds were traced and not mended:

- In 810121, a lane that cannot be slowed is far ahead, so all others are at the bound of their lag. A tiny lane on a crowded peer then looks no worse off than the rest, and keeps a third of its due for minutes.
- In 810151 and 810185, a lane of bursts waits each time for long tasks to leave room under a shared cap. Its lag fades between bursts.
- In 810055, a trickle's scarce peer goes to long tasks whenever the trickle pauses, as in K57.
