# A roll took a build that starts no command to every peer (N48)

It was a known issue of 0.7.0, and a story in the simulator showed it.

**Cause.** A roll watched only whether peers stayed up. A worker already knew that its launches failed, and set itself aside, but told the voters nothing.

**Fix.** In the minute after its return, a peer says so if launches have failed twice and no command has run (`StopAmendment.StartsNothing`). It is then `failing`, and counts as out until a command has run or an operator cancels that. It needs level 6.

**Cost.** A machine whose launches fail for a reason of its own now holds up a roll too. The status names it.

**What stays.**

- A build whose commands start and then fail looks just like tasks that fail, so no rule can tell. Nor does a roll notice a build that gets no command in its first minute, or dies later. Any trial has an end.

**Tests.** In `BadBuildStoriesTest`, `aBuildThatStartsNoCommandDoesNotReachEveryPeer`, which was expected to fail, and `theRollGoesOnOnceCommandsStartAgain`.

**A worker that vanishes.** One that went just after its restart halted the roll, as it looks like a build that kills its machine. The budget now leaves out the first such worker once it is removed. The cost is that such a build takes down one more. Stable peers, and workers that keep crashing or never came back, count as before. `aRollGoesOnThoughOneWorkerVanishes` was expected to fail, and `butNotIfEachDoes` guards the other side. I ran neither on real peers.

## Commands that start and then fail (Q38 of 0.9.0)

"No rule can tell" was wrong. Since sick workers are [found](../sick-workers.md), each assignment says whether its lane's commands work elsewhere. So a peer on trial now also counts as unfit if six commands have failed quickly, one of them of such a lane, and none has worked in this process. It needs no new message, and so works at level 7.

`norDoesOneWhoseCommandsStartAndThenFail` was expected to fail, and passes. Two new stories guard the other side: a team whose commands all fail, and one of whose commands 95% fail, hold up no roll. On real peers, a roll of four workers with one slot each halted after the third, in two runs, and the control reached all four. A roll does not wait for a worker's first commands, so those that follow at once are reached too. We did not trace why it was two more, and not one.

The cost is that a sound worker which gets six bad commands first holds its place in the roll, until a minute after a command has worked there, or eleven minutes after a command last failed there whose lane worked elsewhere.

At first any failure kept that hold for ten minutes more. A model tester of rolls showed that a typo and then a failing command from cron halted a roll for good (rolls-1). Now only a failure of a lane that works elsewhere does (`FailingTeamInARollStoriesTest`). A hold of two minutes was too short: the bad build then reached every worker. So a typo can still hold up a roll for eleven minutes, which `allot stops cancel HOST` ends. We kept that, as the old bug took down the whole pool. The tester's script was not run again.

**A build that dies after a minute** still reaches every peer (`aBuildThatDiesAfterAMinuteDoesNotReachEveryPeer`, expected to fail). A longer trial only moves that limit, and a small pool's roll is over by then. A trial as long as the roll was weighed and not built: in a large fleet, rented workers vanish all the time, and each would halt the roll.
