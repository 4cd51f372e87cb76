# A late cancel, release or close undid later work (record-1, record-2, record-4, calls-13, core-7, witness-1, witness-5)

**Found by.** The model tester who [checked the promises](../checking-the-promises-for-0.7.md), and then model testers of the record and of Python's calls.

**How it showed.** A call was left with a paused peer, or with a proxy, and repeated elsewhere. When the first copy went on, it cancelled the job's rerun or its later tasks, lifted a confirmed hold, or made a half-sent job succeed.

**Cause.** A cancel and a close named a job only by its name, and the peer read the job afresh. So the last copy to arrive always won. Rerun, signal, drain, recovery and a cancel by key had the same shape.

| Option | Outcome |
| --- | --- |
| Drop a call whose caller has hung up | It was built first, and makes record-1 and record-2 hold. A proxy hides the hang-up, and a peer can stall after it has looked. |
| Check a revision only on the way to a rerun | It was built, and left out of 0.7.0. It did not spare tasks that were sent under the job's own name. |
| One counter that every request raises | Not built. A job with a live sender could never be cancelled. |
| A counter that only changes raise | It starts at 0 again when a name is reused, and misses a hold of the rerun alone. |
| Make the cancel a part of the control, as a hold is | Not built. It changes the key of every queue, and a full disk takes no letters. |
| A revision of several digests, and a fence on every shard | Built. |

**Fix.** [The internals](../../docs/internals/jobs.md#late-copies) have the steps. The fence comes after the cancel, not before it. A shard could not otherwise tell a resend after a failover, which it must carry out, from a copy that comes after the answer.

Clients read the revision once for all their tries. Our first design read it again after each 412, as changes of lanes do. That is linearizable, but a close that hung for 15 s would then have closed what another terminal had opened meanwhile. So that a lost answer is no failure, a stale call succeeds if it can change nothing that its caller has not seen.

A worker gives each signal a ticket, which is good once, and only until a later one is used. At first it only counted signals. A model tester showed that one of two senders' equal signals was then dropped, and that a resend could arrive twice (recheck-stops-4). A drain names its peer's incarnation, and a recovery the epoch too. Clients turn a key into an id before they cancel.

This mend first left new clients unable to cancel through a peer of the release before, as a model tester showed (recheck-stops-1). They now name no revision to a peer that has none. The refusal also said "not carried out" after a first try whose answer was lost (recheck-stops-5). Even one try can be overtaken halfway, so the peer's own words now allow for that.

**Cost.** One more request from the client, and for a cancel four more rounds between peers. No job can be cancelled while its home shard is away; before, the other shards' tasks were cancelled, and the answer was 503. Each cancelled job leaves a small row on its lane's shards until it expires. The fence needs level 6.

**The window of 2 s.** Tasks that were sent within 2 s of the read could be touched by a call that came any time later. From level 6 the home gives its age with the record, and the call itself must come within those 2 s (`onlyAPromptCancelReachesTasksThatCameRightAfterItsRead`). With no slack at all, a job with a live sender could not be cancelled.

**A call that was given up.** One that had passed that check, stalled, and was never repeated could still cancel later tasks, or lift their hold. From level 6 its message says what the shard had at the read, and until what date it is prompt. A shard that has more by a later date sends the call back to its check. A date alone would let no cancel through a slow pool, and a count alone none past a live sender. If a try is sent back within 2 s by its own peer's clock, the next bears no date, so a wrong clock cannot block a cancel. An abandon goes by its home's age. The tests are `aCancelThatWasGivenUpAtItsLastStepSparesLaterTasks` and `soDoesARelease`. The cost is that a job with a live sender may get 412, or 503 with no revision, while a shard takes over 2 s to reach.

**The revision's own time.** It held the home's age at the last send, not at the read, so a prompt hold of a job that had rested got 412 (a tester's lead). And a shard does not age in an outage, so a cancel that was 29 s late passed (ledger-3, by a model tester of the core). It now holds the age and the pool's date at the read. The date gets 4 s more, as two peers' may differ by that. So two reads no longer give the same text. The tests are `aPromptHoldPassesThoughItsJobHadRestedBeforeTheRead` and `anOutageMakesNoCancelPrompt`.

**A late rerun with followers** also reran those of a later rerun, whose sender had left them out. It now gets 412 (`aLateRerunLeavesTheFollowersOfALaterOneAlone`). Its caller has seen no follower's revision, so behind a proxy it could also rerun a follower that had been cancelled once more since. From level 6 a control has the date of its last cancel, and the rerun gets 412 if that is later than its own read. Two peers' dates may differ by 4 s, so a cancel within 4 s of the read counts as an earlier one. Otherwise a user's own cancel could refuse the rerun that follows it. `aLateRerunLeavesAFollowerThatWasCancelledSinceAlone` was expected to fail.

**A copy of a call that was confirmed (witness-1).** A model tester of the clients' records sent new tasks half a second after a confirmed cancel, and a copy behind a slow link cancelled them. A release's copy lifted their hold. Such a copy passes because it could change nothing at its own read, but it then had those 2 s too. A cancel or release whose revision is stale now has none. If such a release finds nothing held, it lifts nothing, so a live sender cannot make it fail. `aCopyOfAConfirmedCancelHasNoMomentForLaterTasks` and `norHasOneOfAConfirmedRelease` failed without the fix. My first story split the network, which delayed the cancel by over 2 s, and so passed on the old code. The same change mends a copy that had been overtaken once, and then had no time limit at all (witness-5), which only its script shows.

**What is left.** A shard whose date is behind widens the window by as much. Nothing can protect a plain HTTP call that names no revision, behind a proxy that keeps waiting.

**Tests.** `LateJobChangeStoriesTest` stalls a peer at each step. `LateRequestsTest` lists every route that changes anything. `ChangeTest` and `test_late_changes.py` cover the clients. In the fault swarm, `LateRepeats` replays every try of a user's calls. With the comparisons taken out, which is the old behaviour, 4 of seeds 1 to 20 failed.
