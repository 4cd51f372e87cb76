# Borrowers of wide tasks kept what they had (Q79 of 0.9.0)

**Found by** the judge, once it [judged the lanes beside a gang](a-gathering-gang-held-up-modest-lanes.md#the-judge).

**How it showed.** While a gang's lane gave back its lead, two equal lanes of 2-slot GPU tasks held 70 and 122 slots for three minutes. One ended 18% short.

**Cause.** The room that a wide task frees went only to its own lane, or to one that was owed a start. That gives the lane a moment to send its next task. But when both lanes are over their dues, neither is owed, so no slot ever changed hands.

**Fix.** If the lane that freed the room has a backlog, the earliest deadline gets it. The two lanes now end 5 and 7% short, which is what the gang took.

**Test.** `ShortLaneStoriesTest.lanesOfWideTasksShareWhatTheyBorrow` gave 32 and 16 slots.
