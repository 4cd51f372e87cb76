# Reconciling copies without a log

## Problem

After a change of term the three copies differ by their last few batches. The usual cure is a log on each replica, applied to the
store after commit. That writes everything twice, and the budget is 0.1 ms of CPU for a whole task, on three disks.
Two more needs pull the same way. A restarted peer should not be copied from scratch. And a newcomer that has only recent writes must be
able to complete an older disk's copy, or two crashes during a copy would lose acknowledged batches.

## Options

The last two were built. The others were reasoned about, not measured.

| option | why not |
| --- | --- |
| A log, then apply | Every value twice, and the owner needs an overlay to read its own uncommitted writes. |
| Write in place, keep the tail in memory | A power cut loses the tails. The highest disk then exposes batches that it alone has, and the other two need full copies. |
| Write in place; each replica reads and keeps the old values | Nine reads for each task. |
| Compare hashes of key ranges | Reads the whole shard, so a restart grows with the backlog. |
| Write in place, and record each batch's keys (as in 70fb1c3) | Only a whole copy can say what an abandoned batch overwrote, and there may be none. |
| **The same, with the old values, which the owner supplies** | Chosen. One extra row a batch. |

The keys of the batches between two positions, with the source's present values, take a copy forward. The old values of a copy's own abandoned
batches take it back. One mechanism then serves failover, restart, a power cut and the joining of two partial survivors.

With keys alone, a simulated shard opened 5.3 to 6.7 ms after the view with 0, 100,000, 1 million and 10 million rows, of which 2 to 5 ms is a handshake.

## Why keys alone were not enough

If the only whole copies left held abandoned batches, the shard waited for an operator, and forcing it revived parts of them. That came up in 9 of 20,000 seeds of a swarm
that aims two disk losses at copies in progress. It was accepted on two wrong guesses: that it takes two lost disks, and that old values cost a read for every write.

The whole peer's swarm showed that one disk is enough, if the other two replicas are cut off while they hold a batch that the third lacks. And the owner hardly needs to read. A task's key row, its
task row and a block of results are new, and the row that a result overwrites can be encoded again from the request in memory. That leaves one read a batch, of the journal's row.

| `short-tasks`, 8 real peers on 8 shared cores, one run each | CPU a task | tasks a second | median memory of a peer |
| --- | --- | --- | --- |
| keys alone | 0.112 ms | 64,000 | 389 MB |
| with old values | 0.116 ms | 63,300 | 412 MB |

The new risk is an owner that names a wrong old value, which would stay hidden until a batch is undone. So the swarm replays every batch that is sent, and compares. Every patch now undoes in this way,
also where a whole copy could be asked: one path that runs at most failovers is better tested than a second one that runs once in 15,000 seeds.
Range deletions have no bounded old value. No shard used them, so a log no longer takes them.

Old values could be dropped at commit, but that would be a second write for each batch, and an operator's force can abandon even committed batches. They go when their footprint does.
Expiry now reads two old rows for each task that it deletes. That begins after a week, and has not been measured.

## What went wrong

- **A half-patched copy claimed the state that it was heading for.** That looked like the safe side, and it blocked 2 seeds of 20,000 (2763 and 15396) whose
  committed batches were all at hand. A copy now vouches only for the newest state that it has really been in.
- **Patches were written page by page**, on the guess that a failover's patch fits one page. Thinking through those seeds showed that with one replica dead,
  the source's death between pages ruins the last whole copy: two crashes. A story reproduced it. Pages are now held, up to 32 MiB, and written as one.
- **Old but whole copies were discarded** when the best copy's footprints did not reach back to them, although another disk's did. In seed 8311 two disks failed
  again and again, and the history was lost. Such a replica is now brought forward in steps before the term starts. One that no disk can reach is still overwritten in place.
- **The first swarm was too gentle.** It passed 5,000 seeds, and also passed 300 with "trust an old disk" planted. Power cuts with losses, and losses aimed
  at a copy in progress, were added; the planted bug then showed in 3 seeds of 300.
- **A disk was known only by its id**, which lives outside the store. In the whole peer's swarm, unreadable membership files gave intact stores new ids, and
  their shards waited for an operator. A store that has written in a term now counts as that term's disk.
- **The first SPIN model of sealing did not finish** in 200 s. It counted restarts and remembered each disk's previous log. Without those, and with the last
  term only choosing its log, it has 9.9 million states and allows any number of restarts.
