# A revocation was confirmed though a silent peer still took the token (N40)

**Found by.** A model that listed the project's known limits. The manual stated it.

**How it showed.** A peer that was cut off, or behind with its views, went on accepting a revoked token for as long as that lasted. The revocation had succeeded after 5 s.

**Cause.** Each peer judged tokens by its own view, however old. The call gave up on a silent member, and did not wait at all for a suspect worker, or if it could not get the list of members.

**Fix.** A member already knows when it last heard that most voters have no later view. That is now a lease: after 6 s without such news it answers 503 to every token. A revocation waits until every member has confirmed it, or for 6.5 s after most voters have. If they do not, it fails and says that the change is agreed. The same holds for a new admin token, and for a lane that is removed by force.

The answer also names the silent members, in `silent_peers`, and the command line prints them.

**Other options.** Naming the silent members, with no lease, would miss a peer that is removed and does not know it. A read of the voters every few seconds by each peer with clients is a lease too, but costs them 800 reads a second in a full pool.

**Cost.** A revocation takes 6.5 s while any member is silent, which in a large fleet is often. A cut-off peer serves no output or files. The lease at first [left submissions in doubt](cut-off-peer-left-submissions-in-doubt.md).

**Fewer exceptions.** Ten calls were open to any token that such a peer last knew. Only an operator needs the ledger, usage and the keys' ids during an outage, so those now take the admin token or the pool key there. The cost is that a team's `allot usage` or `allot ledger` fails while the pool has no majority, where 0.7.0 showed its figures as unknown.

**What no fix can lift.** Such a peer answers status, peers, targets, metrics and rights by the tokens that it last knew, and ledger, usage, keys, drain and recover by the admin token that it last knew. Otherwise a pool that has lost its majority could be neither watched nor recovered with a token. From inside, a peer that is cut off cannot tell its case from that one. A peer of the earlier release has no lease. A restore or a forced recovery can still bring a token back, as a backup cannot know what came later.

**Tests.** `ChangeStoriesTest.aMemberThatMissesAConfirmedRevocationKnowsThatItIsCutOff` and `HttpApiTest.aPeerThatIsCutOffTakesATokenOnlyToSayHowItIs`.
