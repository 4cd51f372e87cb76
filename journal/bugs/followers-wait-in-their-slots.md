# Followers of an extended job wait in their slots (recheck-files-3, open)

**Found by.** A model tester who tried to break the mends of files.

**How it showed.** Let `map` succeed, and fill the pool's six slots. Queue five tasks with `--input-from map`, add an item of 70 s to `map`, and free the slots. In two runs the followers held 3.6 and 4.7 slots on average while they only waited, and each used 2 to 5 attempts. With 60 followers, the new item itself waited over 20 s.

**Cause.** [A follower now waits again](taker-gets-other-files.md), where it took a part of the files. It does so on its worker, in `PeerFiles.listPatiently`, and not at its shard's gate. By reading, it fails for good after 200 attempts.

**Fix.** None was tried. The change stays, as the bug that it ended was worse.

**Test.** None yet.
