# A task past its time limit ran again if its peer was stopping

Id: leads-5. A model tester of suspected bugs found it.

**How it showed.** A task with no retries reached its limit on a stopping peer, and took 8 s to save. It ran again elsewhere and succeeded. Cancelled instead, it was charged nothing for 54 s.

**Cause.** When a stopping peer's time was up, it marked every task as abandoned and dropped its outcome, whatever ended it. That included a command that had already succeeded, and whose scratch folder was still being wiped.

**Fix.** The mark is gone. An outcome is dropped only if its reason is the peer's stop. A cancel that comes during that stop replaces the reason, and so does a limit that had passed before it.

The first version of this fix caused a bug, which the swarm found in 6 of its seeds. It judged a slowed sleep's limit by the clock, as for a command, and failed it with 124 when its peer stopped. A sleep's own timer now decides that alone.

While reading `Worker`, we also made it ask afresh whether it is in touch before it starts an at-most-once task. It had used a flag that is stale after a pause, and so could start a task that was already `lost`. `EvictionStoriesTest.aPeerThatWakesAfterItsRemovalDoesNotStartATaskThatIsLost` shows that.

**Tests.** `TaskRunTest.aSlowedSleepThatItsPeerStopsHasNotMetItsLimit`, `GraceStoriesTest.aTaskThatPassesItsLimitOnAStoppingPeerFailsAndPays` and `aTaskThatIsCancelledOnAStoppingPeerPays`.
