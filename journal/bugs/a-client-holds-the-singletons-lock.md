# A client holds the singleton's lock (client-6 and client-16 of 0.9.0)

**Open.** A model tester of clients found both.

**How it shows.** Six singletons that were sent at once all succeeded, but `sacct` listed 24 jobs and their user got 18 notices of failure. An `sbatch` that was killed left its job held, and later singletons waited for it.

**Cause.** `SlurmSender.storeInTurn` stores the job held, lists its namesakes, and then releases or cancels it. A cancelled try has the user's subscription, and nothing else lifts the hold.

**What a mend needs.** The pool must keep a line of jobs by lane, user and name. Waiting only for the predecessor is wrong, as cancelling that lets two overlap. It was not tried.

**Tests.** Both are races on real peers, so `StandInPoolTest` looks at what `sbatch` sends to a stand-in.
