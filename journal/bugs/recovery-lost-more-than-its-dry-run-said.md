# A forced recovery could lose more than its dry run had said

A model tester of the operator's tools saw this by reading, and left it as a lead.

**How it showed.** A shard had one old copy left, and `allot recover --all-shards` said that only later writes would be lost. That copy's peer then went down. With `--yes`, the shard started empty, and the copy was deleted when its peer came back. For one shard or for membership, `--yes` also printed a fresh dry run and threw the real outcome away.

**Cause.** A force meant "go on from whatever answers now". Nothing remembered that a better disk had answered a minute before.

**Fix.** An owner that waits notes the disks that it would go on from (`ReplicaSet.bestDisks`), and later terms keep the note until the set is whole. A recovery or a refill is refused while one of them is away and not known to be lost. If one goes just after the confirmation, the forced term waits again. The command prints the real outcome if it differs.

**Other options.** A token from the dry run would tie the two commands exactly, but scripts that follow the manual give none. To demand `allot forget` for every unheard disk would need no new format, but would also refuse recoveries that lose just what they say.

**Cost.** It needs level 6. If that disk has really died, the operator must forget it first, even if another has an equal copy.

**Tests.** `LastCopyStoriesTest`. The first two versions of its story of a late failure passed on the old code. The holder had a seat, so its silence began a new term, which dropped the force.

**A best disk with no seat.** A later model tester read that the note counted only for disks which the set lists. A folder whose state files were damaged has a new id, and offers its store unasked. If its peer then went down, the force was not refused. Such a disk now counts for as long as the view lists it as a member or as gone. `alsoIfItsDiskHasANewIdThatNoSeatBears` fails without that. It was not run on real peers.
