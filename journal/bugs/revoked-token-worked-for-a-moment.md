# A revoked token still stored a task through another peer (history-7)

**Found by.** A model tester of clients' records.

**How it showed.** Just after a revocation was confirmed, another peer took the token: in about 1 of 60 tries, and in half of them after a pause of 0.7 s.

**Cause.** Each peer judges a known token by its own view, and the answer did not wait for the view to spread.

**Fix.** A revocation, a replacement of the admin token and a forced change of lanes are answered once every member has said that it has the revision,
or has been removed, or 5 s have passed. Asking the voters on each call would have cost every call a round. Letting the shard judge the sender would
have covered submissions only, and its view can lag too.

**Cost.** A message to each member for each such change, which takes 5 s while a member is silent.

**What is left.** A peer that is silent for longer counts as cut off, and takes the token until it has caught up. A submission that a peer had already sent
to its shard may be stored a few seconds after the revocation.

**Test.** `ChangeStoriesTest.aRevocationIsAnsweredOnceAMemberThatLagsHasIt` and the one after it.
