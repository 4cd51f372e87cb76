# A wide task waited without bound for a better peer (part of N45)

**Found by.** A model that [read the last changes](../trying-the-last-changes.md) before 0.7.0. Its mend was [left out](../mends-left-out-of-0.7.md).

**How it showed.** A task of 2 slots, in a lane that ran 60 others, waited for as long as those ran.

**Cause.** A lane with little backlog keeps wide tasks off peers that would slow them by half, until it is 4% short. There may be no other peer, and one small task never makes a large lane that short.

**Fix.** The rule ends once the shape has had no start for a minute.

**Test.** `WideTaskStoriesTest.aWideTaskWaitsAMinuteAtMostForAPeerThatWouldSlowItLess`. Our first two stories passed on the old code, as their lanes' sure shares were too small for the rule to apply.

**Cost.** The task may then stay slowed. A backlog of such tasks starts one a minute, until the lane is 4% short.
