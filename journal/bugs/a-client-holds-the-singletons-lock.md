# A client held the singleton's lock (client-6, client-7 and client-16 of 0.9.0)

A model tester of clients found them.

**How it showed.** Six singletons that were sent at once all succeeded, but `sacct` listed 24 jobs and their user got 18 notices of failure. An `sbatch` that was killed left its job held, and later singletons waited for it. The 102nd of a chain was refused.

**Cause.** `SlurmSender.storeInTurn` stored the job held, listed its namesakes, and then released or cancelled it. A cancelled try had the user's subscription, and nothing else lifted the hold. Each job named all its predecessors.

**Fix.** From level 8, [the pool keeps the line](../lines-of-singletons.md), which also has the cost. `storeInTurn` is gone.

**Tests.** Two tests of `StandInPoolTest` failed before. `SingletonStoriesTest` tries the line under cancels and crashes.
