# A healthy peer dismissed itself

The swarm found it, at seed 5699, once it swapped addresses.

**How it showed.** Three seconds after everything had healed, a member logged that the pool had removed it, stopped its tasks, and joined again. No view had removed it.

**Cause.** A late question came from a removed incarnation that had had this peer's address. The answer, that the asker was removed, went to that address,
and a message to a peer's own address skipped the check of whom it is for.

**Fix.** Such a message is delivered only if it is for this incarnation, or for any.

**Test.** `JoinAndLeaveTest.aLateQuestionFromItsOwnAddressDoesNotMakeAPeerDismissItself`.
