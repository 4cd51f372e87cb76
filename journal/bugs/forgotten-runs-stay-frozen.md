# A run whose claim was forgotten stayed frozen for ever

**Ids:** backup-3.

**Found by** a model tester of backups, on real peers.

**How it showed.** A task started after a backup, and its shard was then destroyed and refilled. The run was suspended on its worker and kept its device. No listing had it, no cancel reached it, and `allot stop` of that worker never ended.

**Cause.** A new owner asks about the claims that it has. Nothing looked from the other side: `Claims.receive` dropped progress of a claim that it did not know.

**Fix.** Once the pool has begun an era, the owner answers such progress with an order to stop. A worker repeats the progress of a run that has spent its allowance twice a second, so a lost order is sent again. The order waits for a commit, which a deposed owner cannot get, so it cannot stop its successor's runs. No message is new, so this also works at level 5.

**Test.** `LostWritesStoriesTest.aRunWhoseClaimWasForgottenIsEnded` failed in all three forms: a refill, a forced recovery from an old copy, and a shard that starts empty. The last two had only been suspected.

**Cost.** A late report of a claim that has ended costs one needless order.

**Why the old test missed it.** The refill story checked that new tasks got all the slots. A suspended run gives up its slots, and keeps only its memory and devices.
