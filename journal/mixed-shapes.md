# Shares when tasks differ in shape

Figures are simulated. "Seeds" are those of `allot swarm --shares`. This follows [what cannot be squeezed](what-cannot-be-squeezed.md).

**Problem.** About one seed in seven broke a rule of the judge. We replayed the 76 failures of seeds 7001 to 7500, with each lane's due, service and deadlines beside each peer's tasks and refusals. They had some twenty causes, and none explained more than a sixth.

**Result.** Five causes are mended, but one seed in seven still fails, where one in six of the same seeds did. The *sum* adds up how far the failures pass their limits, each counted up to 20 times its limit.

| Seeds 30001 to 30600, which chose no rule | Fail | Sum | Off its due | By the stricter reading | Idle | Slowed within its sure share | Paused over 60 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, at `0c237a53` | 98 | 355 | 70 | 9 | 19 | 16 | 4 |
| With the mends and the rule on permits below | 85 | 298 | 62 | 10 | 22 | 4 | 4 |
| As landed, at `3daf8211`, with other work since | 85 | 283 | 60 | 10 | 22 | 6 | 4 |

Most runs are reshuffled by any change. In each later row about twenty seeds that had passed now failed, so only the fall in slowed tasks is surely more than chance.

## Every try

The first set is the 107 seeds of 7001 to 7500 that failed or came near it, of which 76 failed, with a sum of 257. All rules together then took seeds 20001 to 20600 only from 77 failures to 68, though they had taken the first set to about 53. So we ran each rule alone on the 61 of those seeds that had changed most, of which 41 failed, with a sum of 114. Both sets were chosen for their failures, so a mere reshuffle looks like a gain on them.

| Rule | First set | Second set | Kept |
| --- | --- | --- | --- |
| [A task that only late gossip puts over its sure share goes before borrowers](bugs/slowed-within-its-sure-share.md) | 13 slowed became 1 or 2 | 30, 89 | yes |
| [Dues count only the slots that wide tasks can fill](bugs/due-slots-that-wide-tasks-cannot-fill.md) | 73, 265; with its limit held still, 56 and 209 became 53 and 179 | 40, 87 | yes |
| [A lane's plain tasks do not wait for its scarce ones](bugs/plain-tasks-waited-for-scarce-ones.md) | only with others | 37, 109 | yes |
| [A wide task waits until its whole lane can pay](bugs/a-wide-task-on-every-shard.md) | 72, 241 | 39, 94 | yes |
| [Tasks keep off peers that others need, and overtake no offer](bugs/took-a-peer-that-others-needed.md) | only with others | 35, 80 | yes |
| A lane's shards round in whole wide tasks, not in slots | 72, 250 | | no: the rule above does the same with less |
| Wide tasks that declare memory keep to a `Quota` | 69, 235 | 39, 120 | no: lanes of 10 s tasks gave a peer up and gathered it again, and idled 16% of it |
| A peer that has just refused a lender lends nothing that cannot be squeezed | 56 and 209 became 55 and 199 | 42, 120 | no |
| Tasks that cannot be slowed prefer peers without labels | 71, 246 with the rule above | | no: the dues say better which peers are needed |
| A lender within its sure share goes before a gathering that is not | only with others | 42, 104 | no |
| A debtor is barred half a slot over what it would be due, not 10% over | only with others | 40, 113 | no |
| A lane within its share asks a full peer again after 250 ms, not 1 s | only with others | 38, 100 | no: eight seeds got worse, one of them fivefold |
| A lane that is far behind gathers on one more peer | only with others | 41, 101 with the next | no |
| Any shard that holds permits may gather | only with others | as above | no, see below |

**Any shard with permits may gather.** Only a lane's first shards gather, and in seed 7359 the permits were with its last. The rule looked plainly right, and was in the first commit. The story that we then wrote for it showed the opposite: the lane got 2.2 to 2.8 of its 4 slots, against 3.8 without it. Presumably each shard went back to a peer of its own, while narrow tasks refilled the one that the lane had. `MixedShapesStoriesTest.aCappedLaneKeepsThePeerThatItHasGathered` keeps that story.

**Backfilling.** While a peer gathers for a wide task behind one long one, its other slots idle for minutes. We let lanes that had run no long task use them. They could do so once the wide task had been refused with no such task there, and until any other task ended. One that outlasted 10 s ended it for that wait. In the story of `UnfairStoriesTest`, the starved lane went from 0 to 1.6 slots and the wide task still ran. In seed 768 a lane went from 0.02 to 0.38 of its 1.6. But on the 323 seeds of 30001 to 30600 that have widths or memory, failures went from 69 to 72, with the same sum, and three more had a task slowed within its sure share. We did not find out why, and left it out. The [second pass](#a-second-pass) took it up.

**No start until the whole memory limit fits.** A task starts when 15/16 of the peer is free, and is paused if it uses the rest. On twelve seeds chosen for such pauses, asking for the whole limit left a long pause in 2 where there had been 10, and took the sum from 81 to 38. But a lender whose limit is a peer's memory would then never start beside a borrower, however little it uses. Not tried: asking for the whole limit only of a lane that has been paused on that peer. That would leave its first pause.

## Other checks

Of 35 files in `workloads/`, on the first commit, only the three known misses failed: `many-light-lanes`, `heavy-memory-later` and `stale-demand`. Of the files with hundreds of peers or more, only the last was run.

On real peers, at `3daf8211`, `memory-placement`, `labels`, `wide-tasks`, `gpu-label`, `no-suspend`, `backlog-back` and `slowed-caps` passed once each. `blackbox/run drawn-mix --seed 4` still fails: its lane of whole-peer tasks had 7.1 of its 8 slots. It also found two borrowers under a tenth of their speed for 9 s, and three tasks charged about a second less than they ran. The machine's load was over 100 on 32 cores, and the run was made only once and with no control, so we do not know whether those two findings are new.

## A second pass

This pass took the worst failures of seeds 30001 to 30600 one by one, and kept a rule only if a plain story starved without it. The stories gain much, and the seeds hardly at all.

| Seeds 40001 to 40500 | Fail | Sum | Over 3 times a limit | Off its due | Idle | Slowed within its sure share | Paused over 60 s | A failure with under half a due |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before, at `9df5e42f` | 67 | 225 | 20 | 50 | 12 | 5 | 2 | 17 |
| With all the mends below | 65 | 201 | 16 | 49 | 11 | 2 | 2 | 16 |

Eighteen seeds got clearly better and twelve clearly worse, which chance could explain. The set is not wholly unseen: we traced 18 of its seeds between tries, and four of them showed faults in our own rules. No rule was run alone on 500 seeds, for lack of time.

| Mend | Its story, before and after |
| --- | --- |
| [Shards take turns](bugs/one-shard-kept-its-lanes-turn.md) | Urgent tasks that waited as long as the backlog start within minutes. |
| [A cap does not swing](bugs/cap-swings-between-children.md) | 8 and 0 slots in turn became 6. |
| [Limits by width](bugs/limits-by-width-were-wrong.md) | 6.7 of 8 slots became 8.0, and 4.1 of 6 came within 5%. |
| [Three ways to starve on scarce peers](bugs/three-ways-to-starve-on-scarce-peers.md) | 2 of 6, 0 of 0.11 and 4 for 1 all came within 5%. |
| [No loan while a peer changes hands](bugs/lent-between-two-wide-tasks.md) | 7.13 of 8 became 7.91. |
| [Backfilling](bugs/room-idled-while-it-was-gathered.md) | 0 became 1.6. It is kept this time, for the story's sake. |
| [The last slot beside GPU tasks](bugs/stranded-behind-gpu-tasks.md) | 0 of 1 became 1, and a GPU idles. |
| [The whole memory limit must fit](bugs/paused-for-a-peers-last-memory.md) | Seeds 218 and 327 lost their long pauses. |

A model tester then found three faults in these mends, which the bugs' files tell of. The figures above, and the checks below, are from before those were mended.

Of 38 files in `workloads/`, none with over 50 peers, only the known misses `many-light-lanes`, `own-mix` and `heavy-memory-later` failed. On real peers, with the host's load over 100:

- The scripts of recheck-seats-1 and -2, shares-2 and -3, and recheck-shares-1 and -4 hold.
- Those of first-look-1 and recheck-shares-3 miss, and by as much without these mends. The light lane completed 9% for 10%, and lanes read 107 to 110% of their dues. We do not know whether quiet cores would cure that.
- `drawn-mix --seed 4` still fails. It shared four cores with two other pools and with simulations. The three lanes that we looked at were all 7 to 9% short, and nine tasks were charged too little. So the mend is shown only in the simulator.

Many lanes with under half their due are trickles that get all their work done, but late. Their waiting tasks count as demand, so the due grows with the wait. Seeds 30571, 30596 and 30126 are such.

## What is left

- **Stranded tasks (part of K55).** A task whose lane was over its share when GPU tasks filled its peer [stays stranded](bugs/stranded-behind-gpu-tasks.md). A capped lane whose permits are all in such tasks is the same case, as in seed 7408.
- **Gathering (K52).** It costs other lanes far more than the wide lane is due, if the tasks in its way are long: seeds 768, 585, 87, 7071 and 7473. Nothing charges the wide lane for what it idles, and the peer is chosen with no regard to what runs there. In 552 the narrow lane needs 9 slots of the wide task's peer, and so the memory that the next wide task needs to start.
- **Gathering on the wrong peer.** A lane never gives up the peer on which it began. In seed 40264 that peer's tasks cannot be slowed and last minutes, and the lane gets 1.7 of 16 slots. We later let it move to the next peer after 30 s, and after twice as long each time. That seed still gave 1.6 slots, and 30370, 30426 and 768 all failed by more, the last by 6.9 times its limit for 2.1. So the rule was left out, and not run on other seeds. A move presumably loses the room already gathered, and only the worker knows what is in the way.
- **Capped lanes that are slowed.** A lane at its cap cannot make up what its tasks lose beside others. Seeds 30498 and 30559 are 12 to 18% short.
- **Trickles on scarce peers (K57).** Long tasks take what a trickle leaves for a moment, and `Arrears` bars only a lane that is 10% over. Seeds 6, 64 and 7035.
- **The stricter reading (K58).** Some of it is the luck of where the window falls. In seed 7067 a lane held its 4 slots at full speed in every snapshot that we looked at, and was credited 4.4.
- **K59 to K62.** No new try was made.
- **The nine failures that grew with gathering for a lane's own wide task.** We replayed six. 7121 was K55, and passes. 7079 idles a permit that is kept for a wider task. 7056 and 7071 are gathering as above, though we did not show that the newer gathering is what made them grow. 7129 and 7154 still fail, by under twice the limit, and were not traced to the end.

## A lead on the judge

The manual excused slots that gather for a wide task if its lane is not over its due. `IdleSlots` does so only if the lane is no debtor either, and a lane whose one task is wider than its share becomes a debtor by running it. That would explain why 7473, 7138 and 7133 are reported as idle "with no reason". The judge was left as strict as it was, and the manual now says what it does.
