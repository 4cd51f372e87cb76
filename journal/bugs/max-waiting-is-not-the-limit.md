# `max_waiting` was not the limit (brink-5 of 0.9.0)

A model tester of one team's work at the limits found it.

**How it showed.** `max_waiting: 100` refused the 89th task, and `max_waiting: 1` took four.

**Cause.** Each of a lane's shards has a fixed part of the limit, and keys do not fall evenly on them.

**Fix.** From level 8, a peer whose tasks were refused counts the lane's waiting tasks, and sends as many again as there is room for (`SpareRoom`). A shard's part may now be none. Shards that ask each other were only reasoned about: the pieces of one request would each find the others empty.

**What failed.** With a limit of 1, a follower filled the lane, and a shard with no part refused what it waited for, for ever. Seed 47 of the swarm showed it. A lane that is full of followers now lets each empty shard take one task.

**Cost.** A refusal takes one more commit. The other shards still fill their own parts, so the limit can be passed by what a shard holds beyond its part. No shard holds more than the whole limit.

**Tests.** `UnkeptJobRulesStoriesTest.aLaneTakesAsManyTasksAsMayWait`, which failed before, and `aLimitBelowItsNumberOfShards...`. On real peers, limits of 1, 100 and 1,000 took just as many.
