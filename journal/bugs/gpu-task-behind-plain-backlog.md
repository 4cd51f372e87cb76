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

The first try failed. We ranked an overdue shape before all priorities for one start. That passed five stories, and on real peers the task started after 600.4 s. A model tester of the mend then found two worse bugs, in one run of 12 minutes on real peers:

- **recheck-shares-3.** An overdue task of 8 slots, whose GPUs another lane held, kept its lane's whole cap of 8 from tasks of a higher priority.
- **recheck-shares-4.** Overdue sizes filled the lane's front, so a new task of priority 10 waited behind 17 of priority 0.

We undid that mend. Both bugs came from moving the shape ahead of higher priorities, which it does not need: plain tasks can be slowed, so it only has to be owed its start. Now the one shape that has waited longest is added to the front in its own place, and its width counts in the dues. `soIsOneOfALowerPriority` passes, and `overdueTasksHoldBackNoHigherPriority` guards against a full front. Under a cap that higher priorities fill it still waits, as a plain task of its priority would.
