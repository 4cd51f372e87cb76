# The swarm hardly ever caught one planted bug

**Found by.** Our own run of the checks.

**How it showed.** `TAKE_A_WHOLE_JOB_FOR_ONE_CUT_SHORT` was first caught by seed 750. After later mends had shifted the runs, the search for it alone went on for over 25 minutes. All other planted bugs fell by seed 151.

**Cause.** The checks see it only if a whole job is cancelled, still succeeds, and has a follower that has yet to start. The swarm aimed its cancels at random, so nearly all of them stopped a task or came after the follower.

**What failed.** We first had a story catch this bug in the swarm's place. A second reader judged that weaker: the mistake stayed guarded, but nothing showed that the swarm would find its like. It should not have been done, and it is undone.

**Fix.** For up to a fifth of the jobs that have a follower, `Pipelines` waits for the last result, cancels the job, and sends the follower 1 ms to 3 s later. Seed 2 then caught the bug. The change shifts every seed, and seeds 1 to 120 passed with it.

**Test.** `PlantedBugTest` again requires the swarm to catch every planted bug.
