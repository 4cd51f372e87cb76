# A tie of clocks moved the pool's date (record-7)

**Found by.** A model tester that checked clients' records under faults, on real peers.

**How it showed.** Two clocks of five were a day ahead. When a third peer was killed, tasks ran an hour before their begin time.

**Cause.** `PoolClock` took the median of the readings that it had. Two against two let each peer believe itself, and the earlier verdict was forgotten. By the code, a peer that had just started could also be outvoted by the first two answers.

**Fix.** A peer holds a date, and moves it only as far as a majority of its own and all its neighbours' clocks are ahead or behind. One that has not answered counts for neither side. That alone would leave a wrong peer that restarts during the tie with nothing but its own clock. So from level 6 an answer also gives the date that its sender holds, and a peer follows a majority of those unless the clocks overrule it.

**Cost.** If exactly half the clocks of a pool were wrong from its start, each half still believes itself.

**Test.** `DateStoriesTest.aTieOfClocksStartsNoTaskEarly`.
