# Tasks that wait for their own lane wait for ever (N46)

**Open.** It was among the known issues of 0.7.0.

**How it shows.** Commands fill their lane's share, and each sends a task to that lane and waits for it. None ends. `allot why` calls the lane stalled.

**Cause.** A running command keeps its slots, so the lane has all its due, and the inner task is due nothing.

**Why the scheduler alone cannot mend it.** The pool sees the same calls as from a plain backlog of long commands, as no task says what it waits for. To start one more task after a stall would not do, since the next may be another outer one. To go on starting them would pile up the tasks of every lane of long commands until the peers' memory is full, and the wait is then for ever again. A mend needs a call by which a task gives up its slots.

**What failed.** We let a lane in which nothing had ended for 30 s start a task beyond its due, beside its own. With six commands on six slots, the inner task then ran. With 40 commands, the lane started three more outer ones, and the inner task still waited. Every lane of long tasks would pay for that with slowed tasks and memory, so we undid it.

**Test.** `NestedTasksStoriesTest` is expected to fail.
