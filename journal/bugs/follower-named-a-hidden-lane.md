# A follower's reason named a lane that its token could not see (tenants-8)

**Found by.** A model tester of what one team can do to others.

**How it showed.** The admin sent one job to two lanes. A follower in the first was told that the job had failed in the second, by that lane's name.

**Cause.** A wait covers a job's siblings, whoever may see them, and reasons named each job's lane.

**Fix.** A reason or an explanation names only the follower's own lane, and gives the id of a job in another. Going by the sender's token would not do, as every token of the follower's lane reads the reason. Dropping the wait would have started the follower after half a job.

**Cost.** A user who may see both lanes takes one more step, `allot job list ID`.

**Test.** `TeamBordersStoriesTest.aFollowerIsNotToldTheNameOfAnotherLane`.
