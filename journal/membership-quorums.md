# Agreeing on views when a disk can be old

## The problem

Paxos assumes that an acceptor remembers. A data folder restored from a backup has valid checksums and has forgotten its votes.
Yet after a power cut, disks are all that is left.

## Options

Only the last was built; the others were reasoned about.

1. **Trust the disk.** A majority of disks is a quorum. One old disk and one cut-off survivor then decide an epoch again.
   Planted in the finished code, this gave two views for one epoch in 3 of 300 swarm seeds.
2. **Three quarters of the disks in phase 1 only.** This was my first thought, and it fails on paper. A voter promises a high ballot, is
   rolled back, and then accepts a lower one that had collected its other promises earlier.
3. **A separate recovery protocol.** A second path that runs once a year is the one that does not work.
4. **One rule for both phases**: a majority of the incarnations that the view names, or three quarters of the voters' disks.
   Recovery is then an ordinary election, in which a restarted voter's promise carries its request to join.

## Details that mattered

- **A suspect keeps its seat if nobody else can take it.** Dropping it would let a pool of five survive a third crash sooner. But a script that kills five peers one after
  another would shrink the seats to three on its way, and one empty disk would then need an operator. `RecoveryTest` kills in that way.
- **The lowest ballot belongs to the first voter**, which may skip phase 1. Simulated, 100 peers with syncs of up to 5 ms, 50 kills: suspect everywhere in a median of 8 ms, against 15 ms with both phases.
- **A copy of the first voter's folder could admit itself.** The black-box checker saw a copy oust its running original in 6 of 18 runs. Our story had only copied the fourth voter. A copy of the first chairs its own election,
  and the check for copies was skipped by any chair that had restarted. It is now skipped only if no running member answers.
- **A vote does not write the view.** A view of 4,000 members would be rewritten on 63 disks in the path of every failover, so the vote's file holds only the deltas since the last full one.

## Does the swarm have teeth?

Each bug was planted alone, and run on 300 seeds.

| Planted bug | Seeds that failed |
| --- | --- |
| Answer before the sync | 25 |
| Ignore what was accepted in earlier ballots | 25 |
| Ignore promises | 29 |
| Forget who was removed | 17 |
| Trust an old disk | 1, then 3 |
| Answer a refresh although a voter has accepted a later view | 0, then 25 |

Faults at random times almost never land inside an election, which lasts milliseconds. The second figures are with a fault that cuts the proposer off at the moment of decision
and then rolls a disk back or asks for a refresh. Old disks are still the weakest spot, so that case also has a story of its own.

The unplanted code ran 15,000 seeds of that swarm with no safety failure and one failure of progress (see [membership-detection.md](membership-detection.md)).

## Membership in detail

These details held when the manual was shortened for 0.9.0.

`allot init` needs a majority of the peers in `--join`, and at least three. `allot recover` makes the peers that answer the voters, and skips at least a million epochs so that none is used twice. It needs two peers, and of two recoveries at once, one gives way. One whose peer pauses for a second or more asks everyone anew. It also skips 5,000 to 10,000 of the serials by which shards know lanes.

A backup that is restored without being refounded starts a second history with the same epochs. So each view lists the last 32 views that restarted disks proposed or an operator forced, and both the state files and the store keep that list. Peers whose lists contradict each other take no views or requests from each other, and the one outside the pool is turned away. It then stops voting until it is restarted, so that several do not go on as a second pool, unless it is plainly the one that was restored.
