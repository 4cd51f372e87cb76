# `allot stop --all` succeeded while a worker was cut off (keeper-4)

**Found by** a model tester of the operator's tools, on real peers.

**Cause.** A worker that had said that it was ready was granted its stop even as a suspect, as only stable peers were looked at. It never heard of that, and ran on.

**Fix.** The stop waits until the worker answers or is removed. The command then names it, and fails.

**Cost.** Up to 13 s.

**Test.** `StopRequestStoriesTest.aPoolsStopIsNotGrantedToAWorkerThatIsSuspect`.

## A peer that was cut off just before the grant (recheck-back-8)

A second model tester cut a worker off in the last 3 s before the grant, when it was no suspect yet. The command succeeded, and the worker ran on. A story showed the same for a stable peer.

**Cause.** A grant counted as an exit, and no view follows it that could say otherwise.

**Fix.** Before a peer answers that the pool has stopped, it asks every member for its epoch, as a revocation asks for the revision. One that has not shown the grant's within 3 s is listed as `silent`, so the command names it and fails. A second decree would only have moved the gap, as its last message can be lost too.

**Cost.** One message for each member. A member that is only slow, or that has exited before anybody asked, is named though it has stopped. At level 5 the answer has no epoch, so a member that is cut off between its answer and the news of the grant is still missed.

**Test.** `aPeerThatFellSilentJustBeforeThePoolsGrantIsListedAsSilent` failed before, for both kinds of peer. It replaces the expected failure, which let 4 s pass first, though the command goes by the first answer.
