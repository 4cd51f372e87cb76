# A task follows at most 100 jobs (client-7 and caller-16 of 0.9.0)

Two model testers of clients found it.

**How it shows.** `sbatch --dependency=afterok` on 101 jobs is refused, and so is the 102nd job of a chain of singletons. Slurm has no such bound.

**Cause.** Each of a task's lists of waits takes 100 jobs, and `DependencyOption` names every unfinished namesake in one.

**Fix, in part.** Work on waits now goes in steps and in its lane's turn, so the bound is 1,000. Each job's verdict still rewrites all of a follower's waits, so their cost grows with the square. A higher bound needs a row for each wait. These are single runs of the simulator, with three peers:

| Followers and their waits | Largest step | Real time of the whole story |
| --- | --- | --- |
| 1 with 100 | 30 KB | 0.8 s |
| 1 with 1,000 | 153 KB | 2.9 s |
| 200 with 100 | 1.1 MB | 2.0 s |
| 20 with 1,000 | 1.3 MB | 8.3 s |
| 200 with 1,000 | 2.5 MB | 78 s |

**Test.** `UnkeptJobRulesStoriesTest.aTaskCanFollowOverAHundredJobs`. The story with 1,001 is expected to fail.
