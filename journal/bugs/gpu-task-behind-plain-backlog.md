# A GPU task never started while its lane had plain work (fair-4)

**Found by.** A model tester of shares, on real peers.

**How it showed.** A lane with a plain backlog sent one GPU task of priority 10. Hundreds of its tasks of priority 0 passed it, and each GPU that came free went to another lane.

**Cause.** Dues assumed that a lane fills its share with plain tasks first, whatever their priority. So the lane was due no GPU.

**Fix.** From level 6 on, a lane gossips how much of its confined demand is urgent. That is all of a shape which outranks other waiting tasks, or one task of a shape that has had no start for ten minutes. A share is filled by urgent demand first. When a limit stops that, the lane goes on growing by its plain tasks. An urgent shape of which nothing runs also gains an earlier deadline as it waits, since the lane's other tasks keep its lag at zero.

A wide lane now also gives up kept room to a narrow task that fits the same scarce peers. Before, it did so only if that task fitted fewer.

**Not built.** Leaving lower priorities out of the lane's other demand would have held the whole lane to its part of the GPUs. Starting the task without telling other lanes would have left their dues, and the status, wrong.

**Test.** Three stories in `PassedTaskStoriesTest`. One of them checks that a high priority wins no more GPUs than the lane's weight.

**Cost.** A lane that needs only GPUs now shares them with a mixed lane that puts its GPU tasks first. At equal priority the wait is bounded, but long: a shorter one would take GPUs from lanes that have nothing else to run.

## At a lower priority

A later model tester saw such a task wait for 643 s. The rule of ten minutes was skipped while tasks of a higher priority filled the lane's due. Beside four or more plain sizes, the task was not even at its lane's front.

An overdue shape now ranks before all priorities for one start, so the front, the turns and the dues all follow from one rule. It does not pass a higher priority that needs the same devices or peers. Nor do two such starts follow each other, or in a lane of hour-long tasks the low priority would get every start. That last guard has no test.

All five cases of `PassedTaskStoriesTest.soIsOneOfALowerPriority` failed before. The ten minutes begin anew when the lane's decider moves, as a decider stores nothing.
