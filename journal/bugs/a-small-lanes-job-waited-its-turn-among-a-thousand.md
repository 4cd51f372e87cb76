# A small lane's job waited its turn among a thousand lanes

**Found by** a run of 10,000 hollow workers and 1,000 lanes on separate machines, before release. In the surge, tasks in no job had a p99 of 429 ms, and those in a job 44 s.

**Cause.** Calls about jobs had become bulk work, with one turn for each lane. Bulk work had a tenth of the saturated loops, by the profile, and hundreds of lanes shared that. By our reading, a lane that sent 20 tasks a second got fewer turns than that, so its openings waited over a second, were refused, and were sent again.

**Fix.** The opening and the settlement of a few tasks of one job run at once, if their lane has next to nothing waiting. A lane may skip the line 200 times a second on a shard, so a flood of small requests still waits for its turns.

**Test.** `UrgentStartStoriesTest.aStartWaitsForNoTurnAmongAThousandOwnersOfBulkWork` took 767 ms for a task in a job, and allows 100. `LaneTurnsTest` has the bound.

In the next run at that size, which had other changes too, the worst lane's p99 in the surge was 1.7 s.
