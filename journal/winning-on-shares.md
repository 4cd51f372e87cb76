# Making the deciders win on shares

[The deciders](one-decider.md) failed as many unseen workloads as the scheduler that they were to replace. This file says why, what was tried, and what is left. Every figure is simulated, from one run for each seed. Where two are given as "30; 29", they are by the old and the mended judge, and a single one is by the mended judge. Neither judge was changed.

## How we worked

The share swarm's profile is flat: no method takes over 8%, and the scheduler takes about a fifth. So we did not speed it up. For tuning we ran pools of two shards with one for each lane, which is twice as fast. Figures called *unseen* come from the usual 64 shards.

Nearly every cause showed in one kind of trace. It has a line for every minute or so, with each lane's service, due and excuse, each peer's tasks, and the failing lane's lag and obstacle.

Rules were compared on a *hard set*: the tuning seeds that had failed or nearly failed in any run so far. That is four times as quick, but it misled. The first rules took a set of 77 from 44 failures to 33, and then failed 62 of 600 fresh seeds, which is the rate that we began with. Whether a risky seed fails is partly chance, so any change cures some that were picked for failing. From then on we drew 300 to 600 fresh seeds after each batch, and traced those. In all we used 61001 to 63600.

| After | Fresh seeds that fail | 60001 to 60300, unseen |
| --- | --- | --- |
| nothing | 52 of 500 | 41; 34 |
| the first batch | 27 of 400, 40 of 400 and 25 of 300, as it grew | 30; 29 |
| the second batch | 25 of 400 | 21; 19 |

## The causes

Most were not missing rules, but wrong arithmetic and races.

**Lag leaked.** It shrank in proportion whenever the due fell, and did not grow when it rose. A trickle makes every other lane's due flicker several times a second, so lag lasted a few seconds. It is now measured against the mean due.

**A lane that rounded outbid one that got nothing.** Lag was kept for 300 s within one task of the due, and for 8 s otherwise. So a lane that was due 0.9 of a task always beat one that was due ten and had none. We split the two uses. Lag is what is repaid, and it says whether to round up. The order among lanes that wait uses 8 s of it, and the part of the due that the lane has lacked over five minutes, which is never repaid. That also replaced the bid's separate measure of starvation.

**Prices counted slots that were on offer.** When a lane's GPU tasks ended together, a grant by price took a slot that an offer also gave. The worker refused one, the lane then avoided that worker for 300 ms, and a borrower took its slots for ten minutes. Ends that came together also made the worker offer slots ahead, which did not exist.

**A freed slot on a crowded peer was taken for idle.** A task that cannot be slowed took it, though slowed tasks of a worse-off lane were waiting for it there.

**Wide lanes lost their peers to a few megabytes.** Each small task passed the test alone, and together they left no room for the wide task's successor. Each was also counted with 1/32 of its limit as headroom, and is now counted with 1/32 of what it holds.

**Wide lanes kept GPU peers for ever,** as keeping came before every other rule. In two large mixes a GPU lane was 53% and 78% short.

**Three dues were wrong.** Tasks of 6 and 7 slots were thought to fill a peer of 16. Two shapes of `--no-suspend` tasks in one lane each asked for its whole sure share. A cap was not rounded down to whole tasks.

**Drift hid a wide lane's excess.** If it kept all others out, it alone made the mean, and its lead was taken out as common.

**A lane that fell within its sure share slowed one that had stayed there.** Such tasks now get their slots in the order in which they became firm.

**Lanes that woke together filled scarce peers with long tasks,** half a second before they heard of the lanes that needed them.

## What each change gained

Failures on the hard set of the time. A difference under about five may be chance.

| Set | Change | Without | With |
| --- | --- | --- | --- |
| 77 | Weights twice as steep in lag | 44 | 39 |
| 77 | Slowed tasks have first right to a freed slot; backfill counts a lane's own wide tasks | 44 | 39 |
| 143 | Order by what a lane has lately lacked | 71 | 67 |
| 143 | A wide lane remembers being ahead, and may then be slowed | 71 | 68 |
| 143 | Long tasks are owed only up to the due; tasks under a shared cap round like rigid ones | 71 | 69 |
| 143 | Those three, and six small rules for reservations and scarce peers | 71 | 64 |
| 143 | Then the fixes for double booking, drift and kept room | 64 | 57 |
| 143 | Then reserve the peer where few tasks must end, and three fixes to the rules above | 57 | 47 |
| 253 | Eight rules at once, among them less headroom and backfill in leftover slots | 107 | 95 |
| 253 | Waking lanes keep off labelled peers; the dues of `--no-suspend` tasks | 95 | 92 |
| 253 | Waking lanes borrow no slots for rigid tasks | 92 | 91 |
| 253 | A lane gathers no room while its narrow tasks can fill its due | 91 | 89 |
| 253 | Nor to round up, unless it has lately been 4% short | 89 | 85 |

At the end we left out one rule at a time, on 186 hard seeds. With all rules, 56; 65 fail. **No rule of these nine gains more alone than chance could.** The time ran out before the others were tried.

| Without | Fail |
| --- | --- |
| The order by what a lane has lately lacked | 56; 66 |
| Steeper weights | 58; 68 |
| Slowed tasks' first right to a freed slot | 57; 67 |
| A task's length in its deadline, which was then deleted | 56; 65 |
| The wait of waking lanes | 59; 66 |
| Leaving offered slots out of prices | 58; 66 |
| Less headroom | 58; 68 |
| Keeping a wide task's room for its successor | 56; 65, of which 20 idle slots and not 15 |
| Backfill in leftover slots | 56; 65 |

## What lost

Commit 6080e8ce has the first two behind flags.

- **Holding a cleared peer for a lane's next task.** A trickle of whole-peer tasks drains forty peers, clears its backlog on one, gives that up, and begins again. We kept the peer for as long as it had taken to clear, up to two minutes. In `whole-machine-wait` the median wait fell from about 150 s to 66 s, the p99 from 252 s to 160 s, and more slots were busy. But with a limit of one minute the p99 was 259 s, and 3 of 20 large mixes then idled slots that work fitted, which the manual promises not to do. It is the best lead for whole machines, if that promise is changed.
- **Keeping firm tasks away from lanes whose backlogs may run out.** No gain: 6 of 20 large runs slowed a task within its sure share without it, and 8 with it and two other rules.
- **No debt.** 53 failures against 51, so it stays.
- **A wait of 600 ms for all waking lanes.** It gained 7 of 77 at first and lost 4 of 143 later. Only what cannot be given back waits now.
- **Long turns between a lane's wide and narrow tasks under a cap.** 104 against 105.
- **A long memory of being ahead for every tiny lane.** It made them repay, in a later window, what nobody had wanted. That was 7 of one sweep's 25 failures. Only brief tasks have it now.
- **Finer lag for tiny lanes.** `many-light-lanes` got much worse, as workers report in steps of 250 ms.
- **Stretching dues by reported speeds.** A new task counts at full speed until its worker says otherwise, so dues came out 7 to 10% high. The ledger's charges are exact.

## What is left

| Target | Result |
| --- | --- |
| Match the twin | **Missed** on the larger sample. On 60001 to 60300 the second batch failed 21; 19, and the twin 23; 22. But on 70001 to 70469 the last build failed 42, and the twin 30. By either judge, that is 46 and 38. |
| 1% fail, and no lane gets under half its due | **Missed.** 9.0% fail. At least five of the 42 have a lane under half. |
| At most 7 of 20 large mixes are off | **Not measured** on the last build. On tuning seeds 21 to 39, an earlier one had 6 of 19 off, and 11 failed. The twin had 5 and 10. |
| Whole machines start within three times the ideal's p99 of 23 s | **Missed.** Earlier builds had 210 to 260 s, down from 417 s. The twin has 222 s. |

Trust the 9.0% over the 6.3%. It is the larger sample, and we had read the other's total after each batch. The gap may be chance. It may also come from a third batch of rules, which was tuned on large pools, or from others' changes. To tell, run 60001 to 60300 again.

The last sweep was meant to cover 1,000 seeds, and was stopped to leave the cores to CI. So it gave no total by the old judge alone. It ran the rules of 6edf0457, without the changes to caps, borrowers' floors, lent memory, backfill and `SlotSet.within` that came at about that time or later. None of its seeds was traced, and we have not run the deciders on 70470 to 71000.

Of the stories that are still expected to fail, the twin also fails the seeds 552, 44 and 64 of `MissedSharesTest`. It does not model pauses for memory. The other stories were not run on it.

**We do not think that these rules can reach 1%.** The twin is far from it too. Of some 120 failures that we traced, the last dozens were nearly all of four kinds:

1. **A wide task must drain one of very few peers that fit it.** If it does, the narrow lanes there miss their 5%. If it does not, it gets under half its due.
2. **A lane mixes long narrow tasks and wide ones under one limit.** To gather the limit for a wide task idles most of it for minutes.
3. **A task of ten minutes took a scarce slot before any task had ended,** so nothing said that it was long.
4. **The judge takes a gathering lane for a debtor.** A lane that once ran a whole task beyond its due owes for ever by the judge's upper estimate, and the peers that drain for it then count as idle with no reason. We think that is a mistake. With gathering allowed for such lanes, 77 of a hard set failed and not 92. That would ease the judge, so we left it.

**Whole machines cannot start within three times the ideal's wait** unless borrowers are preemptible or a machine is kept clear. In `whole-machine-wait` the first machine clears some 200 s after the lane wakes, with up to 12 of the 26 draining. The ideal never has to clear one particular machine.
