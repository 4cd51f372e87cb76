# CI's checks starved each other

**Ids:** part of N87. **Found by** CI, which refused a commit for it.

## How it showed

Three checks failed now and then, each once in five whole runs or fewer:

- The page's test "one failure among 300 tasks is found by clicking" failed after 17.5 s. Its message was not kept.
- The page's test "a mistyped id is asked for once" saw one line of trouble, where it wants none.
- `.ci/check-archive` ended with no message, right after `jlink`.

## Cause

After Maven, `.ci/run` started nine checks at once. Together they started about twenty cold pools, three browsers and the archive's training run on 32 cores.

The first test is the first of its file, so it runs in the worst of that crowd. With its pool and browser on one core it failed twice of twice, in its first line: the submission got `unknown`, as a starved peer did not answer in time. That is a right answer of the pool's, and the test's helper sends only once. The second test's line would be the page's true remark that a peer is slow. The archive's training has a limit of 180 s, and `timeout` says nothing when it strikes. These two are inferred from the code, and were not reproduced.

We first suspected a race in the page, between a click on a link and the redrawing, but once its pool was warm the test passed 14 times of 14 on that one core. We also suspected that submissions had become slower. They have not: on one core, three batches of 300 took 3.0, 2.3 and 1.6 s on 0.7.0, and 3.2, 2.4 and 1.7 s now.

## Fix

The checks run in three turns: the page, the examples and the archive, then Python, then Slurm. No test's limit or workload changed. The training says so when it runs out of time.
