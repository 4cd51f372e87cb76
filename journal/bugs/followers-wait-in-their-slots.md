# Followers of an extended job wait in their slots (recheck-files-3)

**Found by.** A model tester who tried to break the mends of files.

**How it showed.** Let `map` succeed, and fill the pool's six slots. Queue five tasks with `--input-from map`, add an item of 70 s to `map`, and free the slots. In two runs the followers held 3.6 and 4.7 slots on average while they only waited, and each used 2 to 5 attempts. With 60 followers, the new item itself waited over 20 s.

**Cause.** [A follower now waits again](taker-gets-other-files.md), where it took a part of the files. It does so on its worker, in `PeerFiles.listPatiently`, and not at its shard's gate. By reading, it fails for good after 200 attempts.

**Fix.** The worker declines such a task at once, with the cause `TOO_EARLY`. Its shard pauses it for 15 s, four times as long after each further try, and at most ten minutes. A job's home already told each taker's queue when the job ended, and that letter now ends the pause. These tries never fail the task.

Closing the queue's gate again was not built. A failure of the job would then cancel the whole queue, with the tasks that already run on the right files. Giving the claim back would count no attempt, but two runs would then have one name in a worker's output.

With five followers and an item of 50 s on real peers, they held 3.98 slots before and 0.01 after. They ended in their third attempt, and within the half second between two looks at the job.

**Cost.** Each try still has an attempt's number. Until the upgrade is finished the old wait stays, as a shard of 0.7.0 would not pause.

**Test.** `FileStoriesTest.aTakerOfAnExtendedJobWaitsInItsQueueAndStartsAsThatJobEnds` used up all 200 attempts without the pause.
