# Preemptible lanes of sleeping commands evicted themselves without end (after 0.9.0)

**Found by** a model tester of shares, who made all sixty teams of a surge preemptible. The worst was 8 to 10% short in every window.

**Cause.** What sleeping commands gain raises every backlog's due, here to 1.9 times its share. A lane started tasks up to that due, while `Shedding` evicted them down to the share itself. Teams so lost 0 to 15% of their work, and lost work is no service.

**Fix.** A lane sheds only beyond its raised due.

| 40 simulated workers, one team alone for 30 s | Tasks evicted | Worst team |
| --- | --- | --- |
| Before | 4,436 | 7.8% short |
| After | 614 | 1.8% short |

So making lanes preemptible is a real way around [the limit by nature](../../docs/guarantees.md#limits-by-nature). That team had held 28 shares.

**Test.** `WaitingCommandsStoriesTest.aPreemptibleLaneLosesNoWorkWithinItsRaisedDue` evicted 284 tasks, and now 4.
