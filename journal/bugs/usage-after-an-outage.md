# Usage had more slots due than the pool has (screens-1)

**Found by.** A model tester of the web page.

**How it showed.** With backlogs on five peers of 4 slots, kill three, two minutes apart, and start them five minutes later. The chart had about 90 slots due just before the third death, where 12 were.

**Cause.** Samples of usage go by the shard's age, which stands still in an outage, but the lane's due goes on. An owner that survived stored those totals as the pool came back, and lost the shard before its next sample. The next owner booked all five minutes to the 10 s after the last sample.

**Wrong guess.** We first blamed `UsageHistory.carryDuesOn`, by reading. Printing each stored period showed that it does not run after so long an outage.

**Fix.** An owner ends the open period in the write that stores its totals, if that period is over 20 s old by the date. The outage's due is then spread over the outage.

**Test.** `MisleadingReportsStoriesTest.noMoreSlotsAreDueThanThePoolHas` had 38 slots due in a pool of 20 without the fix. The tester's steps were not repeated on real peers.
