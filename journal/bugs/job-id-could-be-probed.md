# A team can learn that another's job id exists (N41, in part)

**Open.** A model tester of pipelines found it.

**How it shows.** Reading a job by its id gives 403 if it is another team's, and 404 if there is none.

**Cause.** `TeamApi` can check the lane only once the job is found.

**What we tried.** We gave both cases the same 404. The Slurm trial `test_a_teams_token_needs_no_account` then failed: `sacct -j` with the wrong token printed an empty table and succeeded, as for an expired job. By reading, `scancel` would have succeeded too, and left the job running. That is worse than a team learning that a counter has passed a number, so we undid it.

**Test.** `OversightStoriesTest.anotherTeamsJobLooksLikeNone`, which is expected to fail.

**The rest of N41** is among [the limits that stay](limits-of-isolation.md).
