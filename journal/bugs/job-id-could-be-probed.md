# A team can learn that another's job id exists (N41, in part)

**Open.** A model tester of pipelines found it.

**How it shows.** Reading a job by its id gives 403 if it is another team's, and 404 if there is none.

**Cause.** `TeamApi` can check the lane only once the job is found.

**What we tried.** We gave both cases the same 404. The Slurm trial `test_a_teams_token_needs_no_account` then failed: `sacct -j` with the wrong token printed an empty table and succeeded, as for an expired job. By reading, `scancel` would have succeeded too, and left the job running. That is worse than a team learning that a counter has passed a number, so we undid it.

We then [gave both the same 403](../three-tries-on-jobs.patch), and ran that in the simulator. A team could no longer tell a foreign id from an absent one, but its own expired job was refused as another team's too. An id does not name its lane, so the pool cannot know whose an expired job was. The Slurm commands and programs that follow 0.7.0's manual go by that 404, so we undid this as well.

So there are three cases and no answer to spare. A foreign job must look like an absent one, and that like an expired one of the team's own, yet `scancel` must fail for the first and not for the last. Ids are counters besides, so a team's own ids show how many others were given out.

**Test.** `OversightStoriesTest.anotherTeamsJobLooksLikeNone`, which is expected to fail.

**The rest of N41** is among [the limits that stay](limits-of-isolation.md).
