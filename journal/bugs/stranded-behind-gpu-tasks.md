# GPU tasks took the last slot from a lane's only task (K54, part of K55, recheck-widths-1)

**Found by.** The models that built 0.5.0, in share seed 10.

**How it showed.** A plain task took a free slot on a GPU peer. GPU tasks then filled the peer, and the task stood at speed 0 for as long as they ran.

**Cause.** GPU tasks cannot be slowed, and only a task within its lane's sure share kept its slot from them.

**Fix.** A task that cannot be slowed, and is beyond its lane's sure share, no longer takes a peer's last slots while a task of a lane within its share runs there. A lane with a backlog can make the loss up on other peers, and such a lane cannot.

**Cost.** One of that peer's GPU tasks waits until the stranded tasks end. With a backlog of GPU tasks, the lone task went from 0.24 to 0.92 slots and the GPU lane from 7.8 to 7.1. The judge excuses that, as the task came earlier.

**What the mend broke.** A model tester of it found that one task of 1 slot kept out a GPU task of 4, and so idled half a peer (recheck-widths-1). The rule now keeps out only a task that is no wider than those that it protects, which `RunQueueTest.aSmallTaskOfALaneWithinItsShareKeepsNoWideGpuTaskOut` shows. **That did not mend the find**, whose script still gives 12 of 21 slots. The simulator gives 12 before this mend too, so there is another cause; see below. `UnfairStoriesTest.halfAGpuPeerDoesNotIdleForOneSmallTask` is the expected failure.

**Still open.** Wider GPU tasks strand a task as before. If the task's lane was over its share when the GPU tasks came, they fill the peer, and the task stands still until one ends. Nine tasks then have a right to eight slots. Only moving one, slowing GPU tasks, or idling a GPU beside every borrower would do.

**A later try, which was left out.** Tasks that cannot be slowed, and are beyond their sure share, left a peer's last slot to any other lane's task, and not only to a lane within its share. The stranded task then had 1.0 slots, where it had 0. But in the plainest case, a GPU lane that is due 8 slots beside a backlog of hour-long borrowers, that lane fell from 7.75 to 7.00, and a GPU idled throughout. A peer cannot know which borrower's lane will later fall within its share.

**A third try, also left out.** A stranded task within its sure share ran at full speed beside the GPU tasks, on a ninth slot of eight. The expected failure of the stranded task then passed. That of half a peer did not, with 16.8 of the 18.9 slots that it asks. But a peer then gives out more slots than it has, which the judge counts as a broken promise of capacity. On real cores the GPU tasks would pay for the ninth, though they are never to be slowed. We ran only the stories.

**Why half a peer idles.** In the story of recheck-widths-1, each peer of 8 slots has one task of 1 slot, whose lane gets all 3 slots that it asks for. A second GPU task of 4 would stop that task, as GPU tasks are never slowed. For the 18.9 slots that the test asks, the small lane would have to fall to 1.3 of its 3, at equal weights. So 12 and 3 is the fair division, and the due of 21 that the status shows cannot be met. Letting wide GPU tasks take the borrowers' floor changed nothing: after 13 refusals the lane all but stops asking, probably because it earns only by the service that is given. The two open faults therefore pull opposite ways. Slowing a GPU task by one slot would mend both, but the manual promises not to.

**A lane that wakes.** In 2 of 4 runs, a GPU lane that was due 11 of 12 slots woke, took 3 on each of its four shards, and left a lane that was due 1 with nothing. Each shard rounds its part of the sure share by itself. We had no time to try a fix. `UnfairStoriesTest.aGpuLaneThatWakesLeavesTheLastSlotToALaneThatIsDueIt` is the expected failure.

**One more cause is mended:** a capped lane's task was [stranded at a turn](one-shard-kept-its-lanes-turn.md).

**Tests.** In `UnfairStoriesTest`, `aLaneWhoseOnlyTaskIsOnAPeerThatGpuTasksFillGetsItsShare` and `aTaskRunsAtFullSpeedOnceItsLaneIsBackWithinItsSureShare`. `aTaskRunsAtFullSpeedOnceItsLaneHasFallenFromOverItsShare` is the expected failure.
