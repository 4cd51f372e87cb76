# A model of jobs

Jobs had false successes in three releases running, and each mend covered one case. None needed a fault, so the fault swarm found none: it never reruns, extends or reuses a job.

`JobModelTest` draws 50 steps for each seed, over three names and two lanes, with a retention of 20 s. After each step it compares every job's state, every follower's start or skip, and the line of reruns in which a job's files are sought. After a rerun with followers, each cancelled follower must be repeated, or the answer must say that some were left out.

| Design | Outcome |
| --- | --- |
| The model predicts each task's fate. | Not built. It would have to know when each shard expires a result, and so be a second copy of the code. |
| The model is told each task's fate, and judges what the pool makes of them. | Built. It is about 150 lines, and forgets nothing. |

Simulated tasks have no files, so the test checks only which jobs a taker would read. It does not check that a follower which is due starts; the swarm does.

## What it found

On the code before the mends, 69 of 100 seeds failed, most by the vanished link behind files-1. With that check off, 26 failed:

| Failure | Seeds |
| --- | --- |
| A follower was left out in silence (jobs-1 and its kin). | 9 |
| A clean-up or handler started during a rerun (jobs-7), or after a mended failure. | 11 |
| A follower was skipped for one lane (jobs-2). | 2 |
| A rerun followed another job (jobs-3). | 2 |
| A job had the wrong state. | 2 |

After the mends that we had planned, 11 seeds still failed, for causes that nobody had reported. [A rerun in the middle of a line expired](bugs/link-to-a-rerun-vanished.md), and [an expired lane's old verdict stood](bugs/one-lane-stood-for-a-whole-job.md). The model allows one thing that it found: a job reads as failed if its rerun was extended after a part had expired.

Seeds 1 to 500 now pass, in 79 s. CI runs 100, and `-Dmodel.from` and `-Dmodel.to` pick others.
