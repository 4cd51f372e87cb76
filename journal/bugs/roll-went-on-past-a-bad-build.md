# A roll took a build that starts no command to every peer (N48)

It was a known issue of 0.7.0, and a story in the simulator showed it.

**Cause.** A roll watched only whether peers stayed up. A worker already knew that its launches failed, and set itself aside, but told the voters nothing.

**Fix.** In the minute after its return, a peer says so if launches have failed twice and no command has run (`StopAmendment.StartsNothing`). It is then `failing`, and counts as out until a command has run or an operator cancels that. It needs level 6.

**Cost.** A machine whose launches fail for a reason of its own now holds up a roll too. The status names it.

**What stays.**

- A build whose commands start and then fail looks just like tasks that fail, so no rule can tell. Nor does a roll notice a build that gets no command in its first minute, or dies later. Any trial has an end.

**Tests.** In `BadBuildStoriesTest`, `aBuildThatStartsNoCommandDoesNotReachEveryPeer`, which was expected to fail, and `theRollGoesOnOnceCommandsStartAgain`.

**A worker that vanishes.** One that went just after its restart halted the roll, as it looks like a build that kills its machine. The budget now leaves out the first such worker once it is removed. The cost is that such a build takes down one more. Stable peers, and workers that keep crashing or never came back, count as before. `aRollGoesOnThoughOneWorkerVanishes` was expected to fail, and `butNotIfEachDoes` guards the other side. I ran neither on real peers.
