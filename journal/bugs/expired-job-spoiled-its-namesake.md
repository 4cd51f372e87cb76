# A refill spoiled a later job of an expired job's name (keeper-1)

**Found by** a model tester of the operator's tools, on real peers.

**How it showed.** Last week's job was in the backup, and had expired since. After a refill, this week's job of that name was `unknown` and its follower was cancelled, though it had lost nothing.

**Cause.** Results of an earlier job of the name always marked the record as damaged. That is right only if the home has lost the earlier record.

**Fix.** A home notes the last era that it has checked in full. If it has not gone back since, the earlier job had expired, and is passed over. It needs level 6.

**Test.** `LostWritesStoriesTest.norDoesItSpoilOneThatHasLostNothing`.
