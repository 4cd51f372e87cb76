# A swarm that checks every event

All figures are from the simulator, taken on a 32-core machine that other work was loading heavily. Run times are therefore rough.

## The problem

Five promises must hold through crashes, pauses, splits and bad disks, in any overlap. Membership and replication each had a swarm of their own, but nothing
tried the parts together.

## Choices

**Checks at each event, with the swarm's own clients.** The workload's load and judge could have been reused. They judge a history at the end, need a long window, and
never cancel, retry or read a single task. A check that throws in the offending event ends the trace at the cause. The price is a second, small client. This was only reasoned about.

**Durability from the bytes.** A peer's own fact that a batch is committed is exactly what a bug would get wrong. So each task's key carries a mark, and the checker looks for it in whatever
a disk makes durable. It needs no knowledge of the layout. It caught "acknowledge on two disks" and "skip a sync" on the first seed, about 2 s in, with no disk lost.

**Planted bugs as source edits.** A switch in the shipped code was ruled out, and forged messages cannot express "reclaim from a suspect". A test edits one line, compiles that file and loads
a second copy of the project around it. Each copy must be compiled by the JIT afresh, which makes this the suite's slowest test.

| Planted bug | Seeds that caught it |
| --- | --- |
| Charge twice | 100 of 100 |
| Never reclaim | 77 of 100 |
| Add counters in a merge | 69 of 100, and 19 more by another check or the peer's own |
| Reclaim from a suspect | 13 of 100 |
| Decide on half the votes | 5 of 100 |
| Skip the seal | 12 of 300 |
| Trust an old disk | 5 of 400 |
| Start a repeated assignment | 1 of 400 |

Uniform faults had not caught "trust an old disk" when that search was stopped after less than a minute. Faults are now also aimed at one shard's replicas, and a rollback often cuts off the other two; the table is from after that.
The last row showed that late copies of messages were too rare, so storms now draw them on purpose.

**Few shards.** Founding takes the shard count, as a seed with 64 shards is far dearer and reaches little other code.

**A wheel in front of the heap.** With only probes, an event costs 95 ns at 10 machines and 460 ns at 10,000. A plain heap was not measured. On `larkspur.json` the queue takes 5% of the time, the simulated store 13%
and link look-ups 9%; most of the rest is the peer.

## Bugs that the swarm found

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 13 of the first 20 | A shard could not be reopened. | An account was stored in a form that could not be read. | `ca51904` |
| About 30 of 200, such as 92 and 188 | After a change of nested lanes, a restarted voter took its own disk for empty. | Jackson cannot read a recursive record as an array. | `f6d3f1a` |
| 484, 950 | A task was refused, and ran. | An acceptance was dropped because a later attempt was out, and with it the knowledge that the shard had acted. | An answer with no refusal is final. A refusal beside an open attempt is `unknown`. |
| 3491 and 3 more of 15,000 | A capped lane stopped for good. | Two shards each held half the permits for a wide task, with equal standing. | `c9fbb2b` |
| 2422 and 6 more of 15,000 | A new owner reported an empty shard. | Its store failed as it was read. The shard closed in the same turn, so only the report was wrong. | `7163e99` |
| 174, 721 | The swarm ran out of memory. | Owners passed free slots to and fro, each on the other's stale report. | `07164f9` |
| 8049, 21854, 1115 | A shard needed an operator after one disk was emptied. Once forced, it acknowledged a task that was on two disks. | Every surviving whole copy holds a batch that the next owner abandoned, and nothing can undo it. | Footprints keep the old values, so a copy undoes its own batches. It had hit about 1 seed in 15,000. See [footprints](replication-footprints.md). |

Seeds name runs of the code of the time. Replayed on later code, they are different runs.

## The faults that 0.5.0's swarm lacked

Each fault was carried over to 0.5.0's simulator and done in every one of 60 seeds. The last two ran with no storm, and with the outage or the wiping left out, none of their 60 failed.

| Fault | In the swarm | Seeds of 0.5.0 that fail |
| --- | --- | --- |
| Peers drain together, and are wiped when they say so | `LEAVE`, and `AimedFaults.drainBehindASplit` | 38 |
| New addresses | `NEW_ADDRESSES`, and `AimedFaults.returnAtEachOthersAddresses` | 42 |
| A limit on a message's size | Every message that is encoded, and `AimedFaults.loseLargeTasksTogether` | 18 |
| An orderly stop, and then lost disks | `Faults.stopInOrder` | 40 |
| A short retention through an outage | `ShortRetention` | 39 |

Results expire only in that last step, when the teams rest, as the checks of keys, feeds and listings allow for no expiry. So the swarm does not try expiry under new work. A planted bug that ages a paused shard fails 14 seeds of 100. One that ages a shard while its owner is cut off was not caught, and we did not find out why. Seed 19920 once stopped 54 peers so slowly that results rightly expired, and the usual retention went from 30 to 90 minutes.

## Wrong guesses

- The slot flood looked like duplicated messages breeding. The seed had no network fault, only a slow disk. Nothing limited messages, as simulated processors are free, so there is now a check for floods.
- The first 200 seeds that passed hid 350 forced recoveries, since the trial would force anything once a disk was lost. It now forces only where the design says that it must. The open bug showed only after that.
- Two failures were the checker's own. In seed 660 it judged the need for an operator by the latest view, not the smallest. In seed 13162 it audited while a cancelled task's worker had yet to say that it had stopped;
  it was then allowed 60 s. Both were [tightened again](teeth.md#checks-that-were-too-kind).
- The checker first held a cancelled task's charge to its run time. The owner meters those, and charges even if the worker never started the task.

## The answer that a lane is gone

A 400 for a guest lane was believed, unless the task had been seen before the request left. A gateway could therefore deny a lane that existed, and a stored task that was denied and never ran was never missed.
The answer is now held to the agreed views, and a trial counts results against the tasks that shards committed.
Seed 628723 showed that count to be wrong: a new owner inherited 88 unacknowledged batches, which had accepted a task and shelved its queue, so no fact named it. Results are now matched by id. A result past the known end of a queue that was shelved when a term opened, and not used since, is excused.

| Planted bug | Caught before, of 1,500 seeds | Now |
| --- | --- | --- |
| The gateway denies a lane on its own stale view | 6 | 26 |
| It takes a shard that does not answer for one that lacks the key | 15 | 16 |

The first attempt (9343a60) had no count. It went on resending unless the denial answered the task's latest send, which changed the load of 186 seeds in 4,000. The count (77bfc39) only watches:
seeds 1 to 2,000 keep their fingerprints. Seeds 1 to 20,000 passed with it on the peer of 0.2.0, so the gap hid no bug in those.
A wrong denial still passes if the task first shows after its lane has come back, as a late copy of an earlier send would.

## The long run

Seeds 1 to 100,000 ran on 0935487, with 3.3 million faults and 16.5 million results. None broke a safety check. Two failed on progress:

- **54986.** Peers with different views each took the other for a slot's home, and a network that repeats messages multiplied the slot at every hop. It now lapses after 4 hops and not 16 (45e22e4), which passes that seed on that commit.
- **15199.** The power is cut 0.2 ms after the view that takes a pool from three peers to four, and then the only disk that has that view is wiped. The three voters of the view before must recover, with one disk empty.
  We considered counting the empty disk as heard, as replication does. But if one of the other two were old, and the third had missed a view, an epoch would be decided twice without a word. So the peers are right to wait for an operator,
  and the trial was wrong to count four. Its first correction believed the peers' status, which would also have excused peers that forgot a view. It now checks that every disk that synced the view was harmed,
  and that a status asks for `allot recover`. `RecoveryTest` holds the story.

Seeds 700,000 to 799,999 on `112b453` had four failures of progress, all alike (713846, 729385, 745104, 782824). One of three peers leaves, and within seconds another is lost for good.
The last member's status rightly asked for `allot recover`, which refused for want of a second peer, though two were waiting to join. It called only seeds and voters. It now calls those that have knocked too, and seeds 700,000 to 849,999 pass on `7cfe25d`.

## Cost

A seed averages about 45 simulated seconds, 35 faults and 170 results. Six threads ran about 60 seeds a second. `larkspur.json`, with 4,000 peers for 15 minutes, took 12 minutes on one core.

## Slots that multiplied

Seeds 500,000 to 599,999 on `15e1f48` broke no promise of safety, but three failed on a flood of messages: 544098, 550168 and 591136. All had a network that repeats messages.
A borrowed slot may now make 32 hops, twice as many as before, and each copy of it was passed on and could be copied again. The 41,000 seeds run just before had not shown it.
An owner now takes in a far-travelled slot once for each count of hops. All 100,000 then passed (`3503d49`). Going back to 16 hops would only have made the growth rarer.

## Crowds, and lost packets

The swarm kept its backlog to 4 s of the pool's time, so a seed had about 3 suspensions and faults seldom met one. Now, in 30% of seeds, lanes wake in turn with
a pool's worth of long tasks, and faults and cancels aim at suspended tasks. 5,000 seeds then had 117,958 suspensions, of which a cancel, a removal or a crash ended 7,594.
No promise broke. Tasks that are wide, declare memory or may not be suspended are left out of the bursts, as they run one or two at a time and would outlast the wait for results.

A workload's `loss` is of packets, beneath TCP. On 3 peers that each lose 5%, with 20 tasks a second, the start wait in ms was:

| | p50 | p99 |
| --- | --- | --- |
| Real processes, with nftables dropping packets | 88 | 917 |
| Simulated, each loss costing a timeout of 200 ms (e7b0f53) | 852 | 3,159 |
| Simulated, with the answer to the next packet revealing a loss (chosen) | 154 | 1,157 |

The bench makes delays inside the peer, as netem is missing from some kernels, the one at hand among them.

## Peers that are shut down

The swarm passed 2,000 seeds with [a bug in a peer's shutdown](stopped-peers.md#a-stopped-task-that-seemed-never-to-have-started), because its peers only drained or crashed.
A new fault does what SIGTERM does: the peers drain, and end their tasks within 0.1 to 40 s. With that bug planted, seed 2 fails. Without it, seeds 1 to 500 pass.

80,000 seeds on `65be58e4` then had five failures, of two kinds.

- **A pool that nobody could speak for** (1182704, 1223823, 1224539, 1234999). Peers were shut down until two members were left, and both then lost their disks. The others said only that they were not members, though `allot recover` works on them. They now name the peers that they left the pool to, and that command.
- **Charges on a day to come** (1230778). A worker's clock and its owner's were both two days ahead. A report with no end stopped at tomorrow, and left three results out. It now reads as far as it is asked.

26,000 more seeds on nearby commits had one more of each kind, and one mistake of the checker's (20642 on `0cd17395`). A key had been used in three successive lanes of one name, and a resend gave one task two stories, of which only one got the result.

## A backup from before a drain

Seed 10 failed under the scheduler on trial at `6109d245`: a pool of seven voters, all restarted, had only five of their disks and asked for `allot recover`. One disk had been damaged, and one rolled back to a copy from the run's third second. Between the two, that peer had drained behind a split and been wiped. So the copy had another disk id, and two disks were gone where the swarm counted one lost and one old.

The first guess was a fault in the new identity rule, as the storm also dealt all addresses anew. The mistake was the swarm's, and 0.6.0 has it too. Every other wipe discards the machine's earlier copies, for just this reason, and the aimed drain did not. It now wipes as the others do. No limit or seed changed.

## What the swarm draws, and how often

These details held when the manual was shortened for 0.9.0.

It then lets loose up to three storms of overlapping faults. These include crashes, shutdowns, drains after which the disk is wiped, stalls, power cuts, swapped addresses, splits, broken links, lost and reordered messages, clock jumps, and slow, full, empty, damaged or old disks. Some faults are aimed at the sender or receiver of a rare message, so that they land in the middle of a ballot or a takeover. Three storms in ten also hand peers' addresses and host names to new machines, even while those peers run, and move or copy folders. At most two disks are lost in a storm, or one in a pool of under five.

A quarter of the pools also have up to 16 worker-only peers. Every fault strikes those too, and any number of them vanish, give way to new ones at their addresses, or are cut from some or all of the stable peers. In half of those that run one release, most workers have joined by token. When only workers are struck, no stable peer may be suspected.

A fifth of the pools have peers of two releases, which roll forward and back during the storms. Their operator tries to finish the upgrade at any moment, even as a peer goes back. All peers run the same code, so a check of levels stands in for what the earlier release could not read.

In about one seed of seven, up to three stable peers stall, sync late or send late for long enough to be relieved, and a storm follows.

A quarter of the seeds end by stopping the pool peer after peer and wiping as many disks as a power cut could spare. It must then come back by itself. A tenth end with a pause of all peers that is longer than the retention, which must cost no result. Another tenth end under a retention of 30 to 180 s. All peers are then paused, powered off or cut off for twice as long while clocks jump by years, and a storm follows. No result may go before it was served that long, and all must go within 30 s after. One seed in twenty also ends with each of these, which storms all but never do:

- Three replicas of a shard drain behind a split, and are wiped if they say that they are drained.
- After a power cut, the replicas with a shard's last writes come back late, and other peers have their addresses.
- Peers start with a member's node id, folder or address, and that member restarts.
- A peer dies under 64 large tasks, so that their results are due at once. The network drops any message over 20 MiB, where the real one allows 1 GiB.

About one seed in twelve ends with peers that stay down. Machines are replaced, shut down and stopped with leave as the manual allows. Then a peer or a zone is lost that the status names as no risk, and the pool must become whole again. One in twenty-five refounds its pool twice, and adds peers in between. As many cut a peer off while it is to stop.

Storms also stop and restart peers with leave, and call that off. No process may exit after its cancel was confirmed, or go on without a request that was confirmed.
