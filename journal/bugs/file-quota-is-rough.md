# A lane can pass its file quota, and cannot make room under it (N42, N55, open)

**Found by.** Both were known from reading.

**Cause.** Use is counted once a minute, and meanwhile each peer adds only its own writes. No call deletes a file.

**Fix.** None was built. Peers could reserve room through the store, but a reservation and the next count would overlap, and a count that is too high drops a task's collected files. A lane at its quota could lose its unneeded files early, but a sent set is promised a day in which a task may name it, and most of a lane's bytes belong to its results. Giving those up needs a new call, which is a feature.

**Tests.** In `FileStoreTest`, `aLaneKeepsToItsQuotaThroughSeveralPeers` and `aLaneAtItsQuotaCanMakeRoom` are expected to fail.
