# `max_waiting` is not the limit (brink-5 of 0.9.0)

**Open.** A model tester of one team's work at the limits found it.

**How it shows.** `max_waiting: 100` refuses the 89th task, and `max_waiting: 1` takes four.

**Cause.** Each of a lane's shards has a fixed part of the limit, and keys do not fall evenly on them.

**What a mend needs.** A shard that is at its part would ask the lane's others before it refuses. It was not tried.

**Test.** `UnkeptJobRulesStoriesTest.aLaneTakesAsManyTasksAsMayWait`.
