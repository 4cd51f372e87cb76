# Small lanes kept an uncrowded peer (Q56 of 0.9.0, in part)

**Found** when a change to surges redrew `CrowdedPeersTest.labelsThatNobodyNeedsLeaveNoPeerLessCrowded`, and a lane was 9.8% short over 140 s. Without that change, 2 of 32 seeds were over 5% off too.

**Cause.** A large lane's long tasks happened to leave one peer uncrowded, and thirty small lanes ran ahead there. A large lane is meant to start tasks beside such lanes. But its slowed tasks on other peers counted whole, so it seemed 30% over its due while it was a second behind. The small lanes gained for a minute, and then fell short by repaying.

**Fix.** A lane that is a second behind, by what it is really given, starts beside overserved lanes too.

**Test.** That one. On twelve seeds, among them the five worst of either code, no lane is now over 0.8% off.

**Wrong guess.** That the small lanes were stuck on a crowded peer. Making them ask for prices changed nothing.
