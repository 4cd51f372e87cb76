# Two false alarms of the judge

Of 41 failures in 500 fresh seeds of the fairness swarm, a study by a model put 18 down to the judge.

**A peer that drains for a debtor's wide task** (11 seeds). The judge cannot tell whose loan held others up, so it takes any lane that may have done so for a debtor. That was meant to excuse idle slots. But it also took away the excuse of gathering room, which the scheduler rightly did for a lane that owed nothing. Such a lane may now gather, on as many peers as any other.

**Crediting tasks as they finish** (7 seeds). The check applied whenever the ideal scheduler was within 3% on the workload's own draw. With new lengths, the ideal itself was over 5% off in 3 to 8 runs of 10.

| option | verdict |
| --- | --- |
| Report the figure, and give no verdict | The promise is about completed work, so something must judge it. |
| Judge only if the ideal also passes ten other draws | Built first. It passed seed 44, in which a lane completes 30% less than its due, and which is a true fault. We saw that only because a test that is expected to fail began to pass. |
| **If the ideal misses on one of ten other draws, allow twice its worst miss** | Built. Seed 44 fails again. |

The other draws are run only after a miss, so they cost a passing run nothing. They draw new times of arrival as well as new lengths. `FairnessTest` plants a lane that has all its progress and finishes nothing, which no test did before.

Of the study's 18 seeds we ran the 14 between 910001 and 910300, and all pass. We did not run 500 fresh seeds.
