# An orderly stop dropped the results of tasks that ended in time

Id: operator-6. A model tester of the operator's tools found it.

**How it showed.** Five peers got SIGTERM while two commands had 5 s left. Both ended well. After the restart one ran again, and the at-most-once one was `lost`.

**Cause.** The idle peers left at once, so the shards could not commit, and a worker keeps an outcome only in memory.

**Fix.** A stopping peer that the pool cannot work without stays until no task runs anywhere, or its grace ends. Meanwhile the view cordons every member.
Without that, a pool with a backlog that is stopped peer after peer is never quiet, and the last two peers end tasks that nobody can record. See [the design](../stopping-a-pool.md).

**Cost.** In a pool of three, each restart now waits up to its grace for the others' tasks, and no task starts meanwhile. An idle pool takes 1.5 s longer to stop.

**Tests.** `StopStoriesTest.whatEndsWithinTheGraceIsRecorded` and `aBusyPoolThatIsStoppedPeerAfterPeerLosesNoTask`, and the black box's `orderly-stop`.
