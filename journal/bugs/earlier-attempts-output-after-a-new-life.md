# An earlier attempt's output was lost once its worker had a new life (the rest of storm-3 and storm-6 of 0.9.0)

**Found by.** A model tester of the core under faults. [The](parked-attempts-output-was-given-up.md) [first](adoption-disowned-stored-output.md) mends each left a case.

**The copy was refused.** The desk knew a token worker's lives only from the view, which forgets a life when the next one joins. But a life's id is drawn from its credential, and reads of output already go by that. The desk now accepts an id that fits the credential and is no member's. One other credential in eight million fits too, and could write only an attempt's copy in its own lanes. This made the special answer for parked claims needless.

**The copy could not be read.** For a task from before a restore, a copy had to bear the very id that the task lists, so that a forgotten run's copy is not served. An adoption changes that id. A copy now records the pool's era (level 8, which every restored pool has), and one of the present era need only come from the same disk. The disk alone would not do, as in a small pool the new attempt often runs where the forgotten one did.

**Tests.** `FileDeskTest.aWorkerThatHasJoinedAgainMayCopyItsAttemptsOutputAndNoOtherMay` and `StoredOutputTest.soDoesOneThatWasMadeAfterARestoreUntilTheNext`. Both grew from tests that were expected to fail.

**What is left.** A later forced recovery or refill begins another era, and an adopted attempt's copy then cannot be told from a forgotten one. It is withheld, and its peer still serves the output. A backup has it under no peer's name. `StoredOutputTest.aCopyOfAnAdoptedAttemptThatThePoolRemembersOutlastsAForcedRecovery` is expected to fail, and passes in one era. The tests beside it require a forgotten run's copy to be withheld on much the same input, so a mend must give the task something that names its runs.
