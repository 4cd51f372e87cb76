# A team could learn that another's job id exists (N41, in part)

**Found by.** A model tester of pipelines.

**How it showed.** Reading a job by its id gave 403 if it was another team's, and 404 if there was none.

**Cause.** `TeamApi` can check the lane only once the job is found, and then had an error of its own.

**Fix.** Both cases give the same 404. A task's id still gives 403, but those ids are counted up, so that tells no more than a team's own next id does.

**Test.** `OversightStoriesTest.anotherTeamsJobLooksLikeNone` was an expected failure. `SiblingStoriesTest` asked for the 403, and now asks for the 404.

**The rest of N41** is among [the limits that stay](limits-of-isolation.md).
