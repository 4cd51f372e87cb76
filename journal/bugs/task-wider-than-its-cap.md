# A task that was wider than its cap took the cap from its siblings (shares-3)

**Found by** a model tester of fairness.

**How it showed.** Under a group with a cap of 8, one lane had a task of 12 slots. Its backlogged sibling got 1.3 slots on an idle pool, and the status said that running tasks filled the cap.

**Cause.** `Lines` left out the tasks that fit no peer, but not those that fit no cap. The task counted as demand, so its shard always lacked permits and kept all that it was sent.

**Fix.** Such a task is no demand until the cap is raised, and `allot why` says so. It is not refused, since a cap can also be lowered under a task that waits.

**Test.** `WideTaskStoriesTest.oneThatIsWiderThanItsCapTakesNothingFromItsSiblings`.
