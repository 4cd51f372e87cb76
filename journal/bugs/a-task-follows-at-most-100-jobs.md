# A task follows at most 100 jobs (client-7 and caller-16 of 0.9.0)

**Open.** Two model testers of clients found it.

**How it shows.** `sbatch --dependency=afterok` on 101 jobs is refused, and so is the 102nd job of a chain of singletons. Slurm has no such bound.

**Cause.** Each of a task's lists of waits takes 100 jobs, and `DependencyOption` names every unfinished namesake in one.

**What a mend needs.** Every task stores its own waits, and long lists of those have stalled shards. So a higher bound needs a job that only gathers waits. It was not tried.

**Test.** `UnkeptJobRulesStoriesTest.aTaskCanFollowOverAHundredJobs`.
