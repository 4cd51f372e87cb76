# A lane can pass its file quota, and cannot make room under it (N42, and N55, which is open)

**Found by.** Both were known from reading.

**Cause.** Use is counted once a minute, and meanwhile each peer adds only its own writes. No call deletes a file.

**Fix of N42.** A peer that has taken a sixteenth of the room since the last count lists the lane itself. Reservations in the store were not built, as they and the next count would overlap, and a count that is too high drops a task's collected files. For the same reason drafts do not count, and a piece that another peer has just written is not refused.

The first version also refused pieces by those counts. A model tester ended three tasks together, each with 60% of the quota. All were refused half way, and their pieces filled the lane (recheck-keep-5). A task's room is now reserved on its peer with its set, and its pieces are never refused. `anUploadThatFittedIsNotRefusedHalfWayForAnotherPeers` keeps that. The tester also suspected that a collector which tries again is counted twice. With a short retention it was, as `aCollectorThatTriesAgainIsChargedOnce` showed, so reserved pieces now count as charged.

**Cost.** Near its quota, a lane's writes wait for a listing, for at most a second. Longer listings are made more seldom.

**Still open.** Sets that begin on several peers at once may together pass the quota, as refusing them later loses more. Over 16 peers, or a lane too large to list in a second, can still pass the quota for a minute.

N55 has no fix short of a new call that gives files up. Send 700 kB under a quota of 1 MiB, and then another 700 kB. To take the second, the pool must delete the first. But the sender may next submit a task that names the first, which the manual allows for a day, and nothing before that tells the two senders apart. The refusal now names the ways out. That a full store expired nothing was mended earlier.

A later model built that deletion. A sweep gave no grace to a lane that was over half its quota, so that `youngFromMs` was the present. With the store's clock a minute on, the second file was then taken. But a task that named the first was refused with "has no set", a minute after its upload had been confirmed. That trades a refusal for a loss, so it was undone.

**Tests.** In `FileStoreTest`, `aLaneKeepsToItsQuotaThroughSeveralPeers` failed before. `aLaneAtItsQuotaCanMakeRoom` is expected to fail.

## Reservations in the store (Q30 of 0.9.0), tried and removed

A peer that reserved over a sixteenth of the room for a task's files wrote a note of their keys and sizes to the store, and each count added the noted pieces that it had not listed. So nothing counted twice, and `twoSetsThatBeginAtOnceKeepToTheQuota` passed.

But the store cannot tell a slow peer from a dead one. A peer that died after its note made the next attempt lose its files, in a lane that held nothing. `aPeerThatDiesBeforeItsFirstPieceCostsTheNextAttemptNoFiles` showed that, and stays. A passed quota costs some disk until the next count, and a wrong refusal costs a finished task's work, so the trial (ed92f2040) was removed.
