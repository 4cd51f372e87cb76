# One used key switched off the checks for a request's new tasks (history-2)

**Found by.** A model tester of clients' records under faults.

**How it showed.** A new task that closed a cycle of jobs, or was over its lane's time limit, was accepted if its request also held a resend.

**Cause.** A resend must get its id even if it is invalid by now. `Admissibility.mayHoldAny` gave one answer for the whole request, and the shard
checks neither rule.

**Fix.** Each such task carries its problem to its shard (`NewTask.problemIfNew`), which answers for a known key and refuses a new one as `invalid`.
Refusing the whole request would have hidden the ids of tasks that are stored and run.

**Test.** `ResendStoriesTest.aResendDoesNotLetAnInvalidTaskInBesideIt`.
