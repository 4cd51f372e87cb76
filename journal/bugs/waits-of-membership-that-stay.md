# Waits and risks of membership that stay

A model that mended the bugs of stops and votes went through these again. What follows is reasoned from the code unless it tells of a run.

## No safe fix

**Old copies put back without a refound (N2).** Take a pool that has lost power, and one whose folders were all put back. A folder that joined after the copies were made sees the same in both: voters' disks with an earlier view. In the first case they only lag, and must adopt its view or lose confirmed changes. No rule can be right in both. A counter kept outside the folder would tell them apart, but a restored machine image brings that back too, and a stale one would keep a sound peer out. Only the operator knows, and `allot folder refound` is how to say it. Two stories in `ReplacedDiskStoriesTest` are expected to fail.

A later model tried a fix. For 5 s, a peer that was no member declined any view that had seen a later restart, so that restored voters could make their own first. The story of the single folder then passed. But four restored folders beside twelve that were left out became two pools, of 4 and 12, both ready. That is worse than being overruled, so it was undone. The other story's nine folders hear nothing from the three that are down, just as if those had only died, so they must go on.

**A copy of a folder that has no node id (N7).** Such a folder and its copy are the same bytes, and `allot folder moved` exists to let the next machine take it. If the original is not running, nothing can say which is which.

**Two lost disks of three or four (N51).** The two that remain are also what one side of a split sees. [Letting them decide made two pools](half-of-four-made-two-pools.md).

**A failure during a restart in a pool of four or five (the rest of N49).** Three must run, so there is no second peer to spare.

**Orders in doubt, and the allowance of a shard that has lost three replicas (N83).** A worker that may have got its orders may be running the task, and such a shard may have spent what it held. To free either sooner would run a task twice or spend twice.

**A reserve on a copy-on-write file system (N9).** There, overwriting the reserve takes new blocks, which a full disk lacks. The manual says so. N9's other half, the emptying of a replica that is far behind, was not gone through again.

## Left as they are

**A pool that is stopped by SIGTERM depends on its last eight disks (N103).** The pool shrinks as its peers go, and cannot know that all will. `allot stop --all` keeps every vote. The manual now says which disks count.

**Tasks missing after a restore with `allot forget` (N10).** That path was run once more on four real peers, with three copies refounded and the fourth forgotten. All 40 tasks from before the copies were there.

**Busy peers taken for silent on starved cores (N52)** has [an entry of its own](starved-machines.md).

**Seeds 1389, 1977 and 2054 (N47)** have been [traced](three-old-seeds.md).

**A grant that is taken back, and then cancelled.** If its peer is cut off from both and removed, it takes the removal for its leave, and exits. `noExitFollowsTheCancelOfAGrantThatWasTakenBack` shows that, and is expected to fail. I tried to have `Peer.ended` join again, and not exit, if the peer had been out of touch. That story then passed, as did the other stories of stops, restarts and rolls. But a peer whose grant stands would then also come back, after `allot stop` had said that it may be powered off, and at level 5 the view no longer has its request. A peer that stays down costs less, and needs a cut, a second failure within 2 s and a cancel. So it was undone.

## Leads

- `ReplicaSet.earlier` grows with every term until the set is whole, so a peer in a crash loop beside shards that wait makes the view ever larger. Dropping a set whose disks a later one repeats is not safe: the later set's owner alone seals it, even if it never opened, and knows nothing of the dropped term's writes. This needs a model first.
- `HistoryPacer` asks again after 250 ms, and a piece has 128 KiB. Repeats can pile up only on a link slower than about 4 Mbit/s.
- The day for which a stopped peer keeps its vote is counted in the proposer's memory, so a restart begins it again. A date would count a pool's downtime too, and end the seat just when it is needed. The status now shows the vote, and `allot forget` ends it.
- A draining peer whose disk cannot be written does not step down. It now [loses its shards](drain-pinned-a-full-disk.md), and then leaves by its drain.

**N2 was later mended for copied files.** A peer [knows them by a birth time](../waiting-for-resume.md), and waits. Only a snapshot of a whole disk still passes.
