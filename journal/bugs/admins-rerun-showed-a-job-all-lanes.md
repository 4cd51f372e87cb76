# The admin's rerun showed a team's job all other lanes (guard-1)

**Found by** a model tester of [the fix for tokens](tokens-did-more-than-their-source.md), which had caused it. No release has it.

**How it showed.** The admin reran a team's Slurm job. With that job's token, the team could follow another lane's job, and so seal it.

**Cause.** The token now depended on the admin's, and took from it the subtree in which jobs may be named. We had reasoned that it could do no more than its source, and forgot that it falls into its sender's hands.

**Fix.** If its source is not its sender, it names jobs only in its own lane.

**Test.** `DerivedTokensTest.theAdminsRerunShowsATeamsJobNoOtherLane`.
