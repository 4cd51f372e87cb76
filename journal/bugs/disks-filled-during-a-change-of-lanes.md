# Disks that filled during a large change of lanes stopped all changes

Ids: leads-12, K26. It was suspected from reading, and a model tester of suspected bugs showed it.

**How it showed.** Three disks filled while 4,900 lanes were applied. No token could be revoked until there was room.

**Cause.** The refusal of large changes rested on the view's list of full disks, which lags. The voters then held a vote that they could not store.

**Fix.** Before a large change is proposed, a majority of the voters grows its state files to hold it. Otherwise the change is refused after 4 s.
I first meant to let a voter take back a vote that it cannot store. But if one voter has stored it, Paxos must finish that decree, and the view may not fit either.

**Cost.** A large change takes one more round. A minority of voters without room does not vote until it has some.

**Tests.** `DiskStoriesTest.disksThatFillUnnoticedRefuseALargeChangeAndTakeTheNextSmallOne` and `StateFilesTest.aReservationGrowsBothFilesAndKeepsTheContent`.
