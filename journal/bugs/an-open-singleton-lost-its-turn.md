# An open singleton lost its turn (turns-1, turns-2, turns-4, turns-11, keeper-2, keeper-8, wires-2 and lines-1)

A model tester of jobs found these in [the new lines](../lines-of-singletons.md). Testers of the operator's tools and of the network met the same faults. They were never released.

**How it showed.** Two executors with one `singleton` ran their steps in between each other's. A follower took the turn from the job that it waited for. Jobs of one request took their places in any order, and then waited for each other. A lane that was full of followers refused a singleton's rest for ever.

**Cause.** A job stood in line only while it had unfinished tasks. A request's jobs reach their shards at once. A singleton never counted as a task whose waits are over.

**Fix.** A queue that has ended asks its job's home, and leaves the line once the job is whole or given up. At first only a cancel counted as that, and a second tester showed an abandoned job that kept its turn. Two jobs of one line in a request are refused. The Python client refuses them in one `submit` too, as it would keep the first open while the second filled the lane (lines-6). The Java client does not yet. A singleton that already has tasks may put one more on each shard of a lane that is full of waiting followers.

**Cost.** A turn passes two letters later. A singleton whose sender died keeps its line waiting until `allot job close`, as it does its followers.

**Tests.** Four stories in `SingletonStoriesTest`.
