# `why` gave a false cause before a retry, and told of other teams' lanes (leads-2)

**Found by.** A model tester of suspected bugs.

**How it showed.** In the pause before a retry, a task was said to wait for room, with slots free. The sentence went on to give another team's lane, its
use and its due.

**Cause.** The explanation never looked at the pause. It listed lanes over their shares whether or not the asker's lane was short, and with figures.

**Fix.** The pause has a cause of its own, `retry_pause`. Other lanes are named only to a lane that is a slot or more short of its due, as in the status,
and without figures. The sentence is made on the shard's owner, which does not know the token, so the admin gets the same one and finds the figures in
`allot status`.

**Test.** `WhyStoriesTest`, and `ScarcityStoriesTest.aLaneThatMemoryKeepsWaitingIsToldSoAndIsStillDueItsShare`.
