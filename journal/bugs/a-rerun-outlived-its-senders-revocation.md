# Another's rerun gave a job's sender a token that outlived its revocation (guard-4)

**Found by** a model tester of [the fix for tokens](tokens-did-more-than-their-source.md), which had caused it. No release has it.

**How it showed.** The admin reran a team's Slurm job. The team entered it, and sent a job of its own with that job's token. It could go on so for ever, though it was revoked.

**Cause.** The rerun counted as the team's, but its token and those of all its descendants depended on the admin's. Another team's rerun of a job with secrets did the same.

**Fix.** A job's token depends on its sender's token, which the gateway finds by name. Only a team's rerun of another's secrets depends on that team, and what it sends does not.

**Test.** `DerivedTokensTest.aRevokedSenderKeepsNothingThroughAnothersRerun`.

**What is left.** If the first sender entered such a rerun before it was revoked, it keeps that one job's token until the attempt ends.
