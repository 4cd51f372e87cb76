# A run has one phase and one clock

## The problem

By 0.9.0 "ended" meant the end of the main process in one place, an empty cell in another, and the outcome in a third. Room was freed in two ways, and each deadline ran on real time. Model testers found thirteen bugs of these kinds, such as [a finished task that was evicted](bugs/finished-task-was-evicted.md) and [a reader that was forgotten in a cut](bugs/readers-were-forgotten-in-a-silence.md).

## The phase

`Runner.Phase` only advances.

| Phase | An eviction or the time limit | A cancel | A stopping peer |
| --- | --- | --- | --- |
| Preparing | It never begins. | The same | The same |
| Running | SIGTERM | SIGTERM | SIGTERM |
| Stopping | SIGKILL after the grace period | The same | The same, or sooner |
| Ended | Nothing, unless a signal had reached it | It has its grace period and 25 s to store its files. | It has its grace period for that. |
| Reported | Nothing | Nothing | Nothing |

A run has ended when no process is left. After SIGTERM that includes entered ones.

The worker learns of the end a little late, so it cannot decide alone whether an order came in time. `terminate` and `kill` therefore concern only processes, and lapse if they find none. `abandon` gives up what an ended run has yet to deliver. Before, one `kill` did both, and an eviction that came a millisecond late threw finished work away.

An ended run **vacates** when it must wait long: for the file store, a copy of output, a slow reader, the witness or the health check. It then holds no slots, memory or devices, and is not charged. Only what its files take of the memory still counts. A cancel or a stopping peer does not wait for such a run. A run does not vacate at every end, as the shares were measured with a slot that is offered beside its result.

## Tasks on several machines

Only the first member knows whether the command has finished, so it alone decides on an eviction. The owner already ordered the first to stop with no bound on its grace period in just that case, so workers read that order as the eviction, and no message changed.

At level 8 the first says that it has vacated, and the owner ends the others. The review had proposed to store in the claim that each has answered, lest a new owner take the gang for broken and stop the first. That proved needless, as a first member whose command has finished ignores such an order. A further member that dies before it has answered still voids the attempt, as its death may be why the command ended. So does one that dies afterwards, if the owner also changes.

The others are not ended while the first stores files in a sound store. That time is charged for all members, so they hold their room.

## The clock

`OwnClock` stands while the run is frozen and while its peer is out of touch. An orphan is frozen. Readers' leases use it, and steps' limits use the same clock less the time that slowing has cost. Once the run has ended, a freeze no longer stops it, or a dead reader would hold a vacated run for ever. The lease itself stays on real time.

## Tests

`PhaseStoriesTest` has five states by ten events, for a task on one machine and for each member of one on two. `PhaseTest` has four phases by up to seven orders on real processes, and three phases for a rank on a further machine. The real runner's crashes are in `KeptRunTest`. The rows for a time limit, a restart, the owner's crash, a cut, a limit of memory and that rank came later, and showed no bug. The simulated runner used to give a result for a command that ignored SIGTERM and then ended by itself, where the real one gives none. It now agrees.

The stories' first form evicted nothing, since a lane is evicted only while it borrows and keeps 90% of its due. The rows that demand a second attempt showed that.

Only this design was built.
