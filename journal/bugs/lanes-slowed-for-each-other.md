# Two lanes are each reported as slowed for the other (leads-15)

**Open.** No fix was tried.

**Found by.** A model tester of suspected bugs.

**How it shows.** Two backlogged lanes at 3:1 run tasks of 20 s to 10 minutes on five peers. Three are killed, and return after 35 s. 90 s later about 1,000 tasks run on 600 slots. Each lane has its due, and the status names each as the cause of the other's slowing.

**Cause (read, not traced).** The lanes start tasks on top of each other while the shards come back. `Meter.lender` keeps the last lender's name whether or not that lane still gains.

**Idea.** Let no lane call a loan while its own slowed tasks could take up its due. Drop the lender's name once both have their due.

**Test.** `UnfairStoriesTest.twoLanesAreNotEachSaidToBeSlowedForTheOther`.
