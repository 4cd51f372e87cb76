# Tasks that wait for their own lane wait for ever (N46, and Q34 of 0.9.0)

**Open.** It was among the known issues of 0.7.0.

**How it shows.** Commands fill their lane's share, and each sends a task to that lane and waits for it. None ends. `allot why` calls the lane stalled.

**Cause.** A running command keeps its slots, so the lane has all its due, and the inner task is due nothing.

**Why the scheduler alone cannot mend it.** The pool sees the same calls as from a plain backlog of long commands, as no task says what it waits for. To start one more task after a stall would not do, since the next may be another outer one. To go on starting them would pile up the tasks of every lane of long commands until the peers' memory is full, and the wait is then for ever again. A mend needs a call by which a task gives up its slots.

**What failed.** We let a lane in which nothing had ended for 30 s start a task beyond its due, beside its own. With six commands on six slots, the inner task then ran. With 40 commands, the lane started three more outer ones, and the inner task still waited. Every lane of long tasks would pay for that with slowed tasks and memory, so we undid it.

**A second try (0a5eafbc4).** A client inside a task could give its inner tasks a higher priority, so that the extra start goes to one of them. We built the pool's half: once nothing has ended for 30 s, a lane may hold one task beyond its due if that has a priority above 0. The worker also had to drop its rule against starting a task beside a peer's worth of its like. In the simulator, on six slots:

| Case | Before | With it |
| --- | --- | --- |
| Of 100 inner tasks, those that end in ten minutes beside 6 or 40 outer ones | 0 | 100 |
| The same under a cap of 6, or if the outer ones are never slowed | 0 | 0 |
| Slots of a lane whose long tasks only have a priority, beside an equal lane | 3.0 | 1.2 |

We did not trace the last row. A priority does not say that anything waits for the task, so plain use would pay, and we removed it. The next try needs a mark on the inner task that names its parent, with the parent's slot lent to it as `make` lends a job's. Under a cap, the parent would have to be suspended meanwhile.

**Test.** `NestedTasksStoriesTest` is expected to fail.
