# A cancel took a whole job for one that was cut short (swarm-1)

**Found by.** The fault swarm, once it [cancelled jobs at their end](swarm-misses-a-planted-bug.md). It was seed 70 of that build, and was not shown on real peers.

**How it showed.** All five tasks of a job had succeeded when it was cancelled. Its follower was then cancelled too, as the job "was cancelled before all its tasks were sent". Seconds later the job read as succeeded.

**Cause.** A request's peer had failed before it settled, so the record still listed a task as missing that was stored. The home looks for such tasks only after 5 s. A cancel declared the job cut short at once, from the record alone.

**Fix.** A cancel looks for the listed tasks at once, and then recounts. A job is cut short only after every shard has answered. Letters between two shards keep their order, so the recount's answer comes after what was found. No format changes.

**Cost.** A cancelled job that lacks tasks with keys reads as `incomplete` for one more exchange of letters, or until all its lane's shards serve.

**Test.** `HandlerStoriesTest.aCancelAfterTheLastResultSparesFollowersThoughTheRequestWasNeverSettled` failed without the fix.
