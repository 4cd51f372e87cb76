# Usage has more slots due than the pool has (screens-1, open)

**Found by.** A model tester of the web page.

**How it showed.** With backlogs on five peers of 4 slots, kill three, two minutes apart, and start them five minutes later. The chart had about 90 slots due just before the third death, where 12 were.

**Cause.** By reading, a shard's new owner carries each lane's due on through the outage (`UsageHistory.carryDuesOn`), and all of that lands in the period that was open. Our first two stories showed nothing. Of four more, with other victims and moments, three did, with up to 38 slots due.

**Fix.** None was tried.

**Test.** `MisleadingReportsStoriesTest.noMoreSlotsAreDueThanThePoolHas` is expected to fail.
