# A cut-off peer refused `allot usage` (outage-reports)

**Found by.** The black box's `outage-reports`, in its first run on quiet cores since [the mend of N40](revocation-confirmed-beside-a-silent-peer.md), which caused it.

**How it showed.** With three of five peers dead, `allot status` and `allot ledger` marked their figures as unknown, as 0.7.0's did. `allot usage` failed with 503.

**Cause.** Such a peer takes no token, except for the calls that show an outage. We had left usage out of those.

**Fix.** It is now among them, for the admin token. The other choice was to have the scenario accept the refusal, which would have eased a test to fit our own change.

**Cost.** At first every token could read usage there, even one that had been revoked meanwhile. A team's token [now gets 503](revocation-confirmed-beside-a-silent-peer.md). An admin token that was replaced can still read it, and the replacement names such peers.

**Test.** `HttpApiTest.aPeerThatIsCutOffTakesATokenOnlyToSayHowItIs` failed without the fix, and the scenario then passed once.
