# A capped group gets 1.4 of its 8 slots (leads-3)

**Open.** No fix was tried.

**Found by.** A model tester of suspected bugs.

**How it shows.** Lane `b` fills 36 slots with tasks of 10 minutes. Group `g` has a cap of 8, and children `x` and `y` at 1:3. `x` gets long tasks, and `y` does 4 s later. The group then uses 1.4 slots, on real peers and in the simulator alike.

**Cause (read, not traced).** A slowed task counts whole against the cap, so `y` is due 6 slots that it cannot use. `x` passes for a borrower of those, and is slowed for `b`. Its tasks fill the cap while they crawl.

**Idea.** While a cap holds a lane back, give its unusable due to the lanes that fill that cap.

**Test.** `UnfairStoriesTest.aCappedGroupGetsItsShareWhileOneChildFillsTheCap`.
