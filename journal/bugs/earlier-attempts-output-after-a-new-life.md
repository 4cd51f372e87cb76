# An earlier attempt's output was lost once its worker had a new life (the rest of storm-3 and storm-6 of 0.9.0)

**Found by.** A model tester of the core under faults. [The](parked-attempts-output-was-given-up.md) [first](adoption-disowned-stored-output.md) mends each left a case.

**The copy was refused.** The desk knew a token worker's lives only from the view, which forgets a life when the next one joins. But a life's id is drawn from its credential, and reads of output already go by that. The desk now accepts an id that fits the credential and is no member's. One other credential in eight million fits too, and could write only an attempt's copy in its own lanes. This made the special answer for parked claims needless.

**The copy could not be read.** For a task from before a restore, a copy had to bear the very id that the task lists, so that a forgotten run's copy is not served. An adoption changes that id. The disk would not do in its place, as in a small pool the new attempt often runs where the forgotten one did. Our first mend recorded the pool's era in the copy, which lasted only until the next forced recovery or refill. A copy now bears its run's start (level 8), which no adoption changes, and is served if the task lists that attempt with the same start. So an attempt that was evicted, or failed by its peer, is now dated by its worker too, and no longer by its grant.

**Tests.** `FileDeskTest.aWorkerThatHasJoinedAgainMayCopyItsAttemptsOutputAndNoOtherMay`, and `StoredOutputTest.itOutlastsAForcedRecoveryIfThePoolRemembersItsRunAndNotIfAnotherGotItsNumber`. Both grew from tests that were expected to fail.

**Limit.** A task lists its last ten attempts, and has no start for one that was lost with its peer. Those copies still go by the peer's id, as do those of 0.9.0.
