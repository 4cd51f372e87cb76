# A backup that was tried out took over the live pool

keeper-8, and recheck-copies-1 to -3. A model tester of the operator's tools found it. It was in 0.5.0 too.

## How it showed

Copies of five folders were started at other addresses, with the pool's key and a `--join` that named only each other. When a live peer restarted, its copy took its place, and the shards moved to the trial's disks. On loaded cores, one view replaced four members that were running.

## Causes

- A joiner called every address that its folder remembered, whatever `--join` said. So the copies learned the live view, and waited in it for a vacancy.
- `Originals` took "no member has answered" for "the whole pool has restarted". The copies were a quorum of disks by themselves, so they only had to answer a ballot sooner than the members.

## The fix

A folder stores the address at which it was last a member. Elsewhere, it sends nothing to remembered addresses until `--join` leads to one (`Self.keepsAway`). The rule only drops messages, so it cannot harm agreement. Voters that are out of touch now call their seeds, as the two proposers did, so that a moved majority hears of them. `Originals` gives members their three ballots and 3 s even if none has answered yet.

I rejected falling back on the remembered addresses when no seed answers: the first copy to start would do just that.

`RecoveryTest` shows both, in `copiesThatJoinOnlyEachOtherLeaveARestartingPeerItsPlace` and `copiesOfEveryFolderReplaceNoRunningMember`. Both failed before.

## Cost

A pool that comes back wholly at new addresses waits 3 s longer. A peer that has moved, and whose `--join` machines are all gone too, waits until its `--join` is corrected. The state file has one more field.

## Copies that put out running peers (recheck-copies-2)

A model tester of the mend ran one copy at a drained machine's address, which the folders still remembered. It fetched the live view for the others, and they replaced three running members.

The copies that kept away sent their ballots to no member, took the silence for death, and were a quorum of disks. The one copy that was in touch then carried their view to the live pool, whose members took any view that followed their own. In the simulator the same happened whenever one copy named a live peer, even long after the copies had formed their pool, or had been forced to.

No rule for the copies can close this, as they cannot know what they are. The members can: if a majority of them runs, every real quorum has one of them in it. So a member that has heard a majority within 6 s now drops what a non-member sends it, if that puts a trusted member's disk at another address (`Inbox.fromCopies`). That covers proposals, votes reported in promises, decrees and whole views. It drops a non-member's dismissal too. The rule only drops messages. A real decision still arrives from a member, or once the majority has fallen silent. The live pool's next view then makes the copies strangers for good.

| Other option | Why not |
| --- | --- |
| A copy that has once called the pool never keeps away again | It mends only the drained address, and leaves the copies waiting for a vacancy. |
| Drop such news from members too | If it was really decided, those who refuse it could stay behind for good. |

On real peers the live pool then kept its five members. But the copies had kept one live peer in their view, and went on calling it. Both pools count the same terms, and a replica took any batch of its term, so it could have stored the copies' batches. It now takes them only from its term's owner (`aReplicaTakesBatchesOnlyFromItsTermsOwner`, which failed before).

**Cost.** When most voters move at once, the peers that stayed vote for that after up to 6 s, not 3. A removed peer that hears of it only from a newer member learns it up to 6 s later.

**Test.** `CopiedFolderStoriesTest.copiesPutOutNoPeerThatRunsAndIsInTouch` has five ways to meet. Eleven of its fifteen cases failed before, and a split that heals never did. With the rule, 79 seeds of each way passed.

## Seeds that move together (recheck-copies-1)

The first mend caused this. The three `--join` machines of five moved, and named only each other. Neither side called the other, and the status advised `recover`, which would make two pools. 0.5.0 heals.

The stall stays, and `seedsThatMoveTogetherFindThePeersThatStayed` is its expected failure. I weighed letting the moved folders ask the old addresses, and join peers there that have lost their majority. But copies of three running peers look just the same to two members that are cut off. They would roll back three disks, or make a second pool, while the stall loses nothing.

Both sides' status, and the warning of `recover`, now say to add a peer that stayed to `--join`. `seedsThatMovedTogetherAndThePeersThatStayedSayHowToMeet` failed before, and shows that one such change ends the stall.

## What is left

- **keeper-8.** A copy whose `--join` names a live peer is the same, to the pool, as a folder that has moved. It takes the place of an original that stops. `aCopyThatReachesThePoolLeavesARestartingPeerItsPlace` is the expected failure.
- **recheck-copies-3.** Four of five copies were tried under the old key, while the pool was stopped. The fifth live peer started first and joined the trial, and the other four stayed out. In the simulator it joins if it starts within about 6 s of the copies, while they still call its address. Four peers that have really moved must take it in just so. `aPeerWhoseFolderWasNotCopiedDoesNotJoinTheCopies` is the expected failure.
- By reading, a live peer that restarts or has lost its majority can take the copies' view, if the live pool has had no view since the one that they began from.
- Copies that keep a live peer in their view still send it requests and offers of tasks. What it does with those was not tested.
- By reading, a folder from 0.5.0 or before has no stored address. Its view gives one only if it has a seat, so other such copies still call the live pool.

So the manual says to try a backup under a new key, which rules out all of these. That held on real peers.
