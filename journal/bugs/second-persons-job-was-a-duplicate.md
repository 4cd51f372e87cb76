# A second person's job read as done (leads-4)

**Found by.** A model tester of suspected bugs.

**How it showed.** Ann and Bob each sent the same named job to one lane. Bob was told "3 succeeded", though nothing ran under his account.

**Cause.** The digest that tells a resend from another task leaves out the sender's account.

**Fix.** `KeyRow` stores the account beside the digest, and another account gets a conflict. Adding it to the digest would have turned resends of
stored tasks into conflicts. A key that 0.5.0 stored has no account and matches any, until it expires. The token's name does not count, so a replaced
token can resume a job.

**Test.** `ResendStoriesTest.underAnotherAccountTheSameKeyIsAConflict`.
