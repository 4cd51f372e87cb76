# Stops, restarts and cancels took absence for success

Ids: rolls-1, rolls-3, N14. A model tester of stops and restarts found the first two on real peers. N14 was a known issue.

**How it showed.** `allot stop` and `allot restart` exited with 0 for a peer that was only cut off, and that then went back to work. A stop that was called off during such a cut came back, and the peer stayed down.

**Cause.** A request left the view with a removed member. The commands took an empty list for done, and a new incarnation for a new process. A process that had heard of the request kept a second copy, which no cancel reached.

**Fix.**

- From level 6 the view keeps the request among the gone, as `silent`. An application says whether its process has been a member before, and only then gets the request back. One that had missed its grant comes back cordoned.
- The commands judge each peer by what they saw (`StopVerdict`). The list of peers says which are new processes that followed a request.
- A request for a peer that is already removed is refused.
- A cancel marks every named member, so a request that a paused peer delivers later does nothing.

**Other options.** A process id in every member's entry would tell a restart exactly. But a new process does not know the level before it has joined, and an upgrade's roll runs at the old one. The mark that a peer is back was there at level 5 already. Handing the request to any successor, which would call it off if it were new, needs no new field, but costs a further view for each restart.

**Cost.** `allot restart --all` now fails if a worker vanishes without a drain before its restart. `allot stops cancel --all` makes a view that changes every member.

**At level 5** a request is dropped with its member, and the command fails. The first fix excused any missing worker under `--all`, at level 5 too, where it may be only cut off (recheck-stops-2). It also confirmed a stop of a peer that was away for a restart, and dropped it (recheck-stops-3). A model tester of the fix found both. Such a worker now fails the command, even if it has drained, and such a stop is refused. A peer that missed its grant still asks again by itself, as the view then shows that nobody has cancelled.

**Tests.** `StopRequestStoriesTest`, `StopVerdictTest`, and `RestartStoriesTest.aPeerThatWasCutOffFromTheRequestRestartsToo`, which was expected to fail.

Later, `aStopWaitsForAPeerThatIsCutOffUnlessItIsCalledOff` was seen to fail if the view drops the request, or if the process asks again by itself, and `StopVerdictTest` if absence counts as success. `aPeerThatDiedJustAfterItsRestartIsNotTakenToBeRestarting` fails if the mark `failing` passes for a request to restart.
