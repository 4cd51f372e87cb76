# Trying restarts and upgrades

A model that wrote none of [leave to stop](leave-to-stop.md) or [levels](levels.md) tried to break them. Real peers ran on five cores of a busy machine, often beside a simulation.

## Why the upgrade scenarios had failed

As a control, both ran on ec690845 with no change, on five cores in place of two. Both passed: `upgrade-live` in 301 s with 16,681 results, and `upgrade-by-the-manual` in 429 s with 3,365 and no rerun. That build is also later than the one that had failed. The old records showed that a lack of CPU did not explain all four failures.

**Three epochs after the power cut.** No peer was stuck. The starved peers took about 45 s to start, agree and open their shards. Two then found their round trips at 340 and 162 ms, and gave up their shards. So the pool was making several views a second when the 60 s ended, and the check asks one peer after another. Nothing was changed.

**One refused probe.** A restarted peer was admitted, fell silent, and kept shard 0 closed for 5 s. That run was from before peers came back on probation.

**Slowed for nobody.** Six tasks of one lane started within 0.1 s on an empty peer of 4 slots. Only a decider's grant can overfill a peer so, as the worker trusts that it has weighed whom it slows. The other lane had left a second before. A lack of CPU makes grants late, but so does any delay. A worker now refuses a plain task whose own lane fills the peer.

**Borrowers under a tenth.** A task could take the borrowers' floor if its lane's mean length was under a second. In this load 8% of the tasks take 1 to 2.5 s, and they have 59% of the running time (computed). So four of them gather on a peer. `UnevenLendersStoriesTest` shows it with no fault and no delay. Each cell has the figures for a lender's task every 20 and every 25 ms, over 120 s on 5 peers of 4 slots.

| Rule | Borrowers under the floor for over 1 s | All time under it, in s | Lenders' p99 wait, in ms |
| --- | --- | --- | --- |
| As it was | 9, 8 | 119, 106 | 740, 6 |
| A task that comes within its sure share as it runs leaves the floor | 9, 7 | 110, 104 | 855, 8 |
| A decider answers no offer that would stop borrowers | 9, 7 | 119, 109 | 740, 20 |
| No short task takes the floor | 0, 0 | 11, 4 | 800, 37 |
| All three, and the refusal above | 0, 0 | 8, 4 | 811, 40 |
| **No lane takes it that has lately had a long task on that peer**, and the refusal above | 0, 0 | 15, 9 | 788, 64 |

I first blamed the second and third rows, as the record showed the floor going 0.1 s before a start. That also fits a task that runs at most once, which gets its slot before it starts. The last rule won because it keeps [what lanes of short tasks gain](switching-to-deciders.md#taking-a-pool-back) on a packed pool, though that was not measured again. Uneven lanes pay with a search for another peer. A lender that fits nowhere else still fills a peer, so the check can still fail on a pool that is full of lenders. The losing rules are in 4333a815.

## What else was found

Each mend has a story that failed first.

**A build that joins and then crashes reached the whole pool.** A peer gave up its turn when it was admitted. With a crash 2 s after each start, the roll went through 8 of 8 workers, and 5 of 5 stable peers. Holding every turn for a minute more would have slowed each good roll of idle peers about twelve times (computed). So the next peer still goes at once, but one that fails within a minute counts as out again, until it has stayed up for a minute. The same build now reaches at most two. A build that stays up and only fails its tasks, or that dies later, still reaches all. The manual's trial on a few machines is for those.

**Peers started tasks after the pool had agreed to stop** (swarm seeds 276 and 607). They stay for 5 s to tell the operator. If the first voter restarted in that time, its view ended the stop. The others then took tasks, and exited. They now start nothing, and are not ready.

**An eased test hid a regression.** `replaceEveryMachine` had cut each machine's power as soon as the last newcomer answered `/readyz`. It was changed to cut only the first. With the old steps, pools of three, four and five all stopped, because `/readyz` no longer waited for a spare voter. Tools that replace machines may have no other signal, so the wait is back, and the story runs both ways. The changes to `CodecTest` and `CordonCheck` follow the new behavior and are as strict. The story of twelve stopped peers replaced one that was expected to fail.

## What held

- `finish-in-a-race`: two of five peers could not finish, and their request did not apply after the split healed. A peer that went back won its race with a finish, which was answered with 409.
- `roll-through-faults`: with a zone of two down, the workers restarted and the three stable peers waited. The roll went on when the zone was back, outlasted a kill of the proposer, and was called off with no peer left cordoned.
- **Grants.** 247 drawn pools in the simulator had 4 to 24 stable peers in 1 to 4 zones. No granted peer came back, and up to two peers or a zone lost power before or during the roll. In 242, all shards were whole 90 s later, and tasks were accepted. The other five had four or five peers. In four of them the failure came after a peer had left, and in one within 35 ms of the time of its grant. Pools that small have no spare peer during a restart.
- Swarm seeds 601 to 900 passed with the mends.
- Seeds 1 to 40 of the share swarm gave the same verdicts with the old and the new `PeerRoom`: 8, 15 and 19 fail, and 90.3% of the slots are busy.
- With the mends, these ran once each and passed: `upgrade-live` (276 s), `upgrade-by-the-manual` (256 s), `shard-lost`, `stop-the-pool`, which wipes a disk, `roll-is-held` and `roll-of-a-crashing-build`. The last stands for such a build by killing each new process. Nothing was run again on two cores.
