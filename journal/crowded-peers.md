# Shares on crowded peers

Figures are simulated, from one run for each seed, by the mended judge unless they say otherwise. The judge was not changed. Commit df6400e8 has the rules that lost, behind flags.

## Where the failures were

For tuning we ran pools of two shards, with one for each lane. On seeds 70001 to 71000 the deciders then failed 73 of 987, and the twin 73 of 999. We read traces of about 60 of those failures, and of 35 more from 71001 to 71700. These kinds are our reading, in round numbers:

| Kind | Of 73 |
| --- | --- |
| Small lanes on peers with more tasks than slots | 20 |
| A lane under half its due, mostly as a long task took a scarce peer in the first second | 15 |
| Wide tasks that gather room, and their neighbours | 12 |
| Slots idle while they gather for a task that is wider than its lane's due | 12 |
| Only the stricter reading fails | 8 |
| Pauses for memory, and slowing within the sure share | 6 |

[The last study](winning-on-shares.md) took the first kind for chance. It had two causes.

**Slowed tasks avoided labelled peers, even if nobody needed the labels.** One peer of 4 slots had 20 tasks, while a labelled one ran 8 at full speed. Slowing undoes such a start, so labels now count for little. A price also says how crowded its peer is: the weight that would buy full speed there. That replaced two guesses from other lanes' gossip.

**Nobody slowed a small lane that had too much.** When a task ends beside its task, that runs at full speed. The excess is 100% for the small lane, and 1% for the large one, which therefore waits. Now a lane that is 4 s ahead says so, and large lanes start beside it.

## What each change gained

| Seeds | Change | Fail without | With |
| --- | --- | --- | --- |
| 18 of the first kind | Peers are ranked by crowding | 18 | 10 |
| | Then labels that nobody needs count for nothing | 10 | 7 |
| | Then needed ones count for little | 7 | 5 |
| 5 with a small lane over its due | Large lanes start beside it | 5 | 3 |
| 8 more, among them `tiny-lanes` | They do so sooner | 7 | 8 |
| | Then a small lane remembers being 24 s ahead | 8 | 4 |
| 25 with scarce peers | Making up for a wait is no debt, and a lane rounds up only once it is half as far behind as the task would put it ahead | 24 | 21 |

These sets were picked for failing, so any change cures some by chance. Single seeds showed the rest: a wide lane kept a labelled peer from a trickle that needed it (71049), the due of a lone wide `--no-suspend` task was too low (71528), and a narrow lane lost every turn under a cap (71562, which went from 15% of its due to 44%).

`tiny-lanes` had been 9.6% off, where 0.6.0 has 1.9%, and is now 3.6%. But 35% of its tasks are slowed at some time, against 8% in 0.6.0. `many-light-lanes` went from 14% to 3.0 to 4.8% on four seeds, where 0.6.0 has 9.6%. For that, a lane had to start beside such lanes even when it is slightly over its own due, and for half a slot.

## What lost

- **Starting wherever the task's weight buys its speed.** 5 of 18 failed with it and without.
- **Taking out common lag beyond 3 s.** 6 against 5.
- **Earning no lag beyond the sure share for the first 0.6 s.** No gain. A tiny lane's early lag comes from elsewhere, perhaps from its first claim's allowance.
- **Lending no memory of a growing task to long tasks.** It mended two of five long pauses, and turned a third into a lane 13% short. This and the last were not committed.

We did not try packing narrow tasks on small pools. It would leave a peer for a wide lane that wakes with the others, which is the commonest way to get under half a due. But lanes that can be slowed borrow the whole pool within 10 ms, so they would have to wait too.

## Where we think the judge is wrong

- **A lane whose task is wider than its due is a debtor for ever.** Any run is then an excess. `Debts.repay` credits only what a lane goes without *above* its own share, which is nothing if its due is steady. `mayNotBorrow` is then always true, and `IdleSlots` lets no peer gather for it. The lane must gather, or get nothing. Seeds 70044 and 70817 look like this.
- **The stricter reading is luck for long tasks.** In seed 70162 a lane held exactly its 16 slots at full speed at every moment that we looked at, and failed by 7.4% as tasks ended on the wrong side of the window.

## On real peers

The black box's `eviction` cleared its two machines one after the other on crowded cores, in 7.9 s. A lane must keep 90% of its due, and what it had was counted less the time that its claims spent in transit. We found that by reading, and it fits the record. With the mend, one run took 4.6 s.

`shares` was 18.5% off in one run beside three simulations, and 4.7% in another. 0.6.0 had 1.1% just after that. The lane that was off has tasks of 50 to 80 ms. We did not trace it.

## Where it stands

These are seeds 80001 to 80526, with the usual 64 shards. No rule was changed for them. The sweep was stopped when time ran out.

| | Fail: old judge; mended | A lane over 5% off | A lane under half | Long pauses |
| --- | --- | --- | --- | --- |
| The deciders | 31; 35 | 15 | 6 | 6 |
| The twin | 24; 24 | 17 | 10 | Not modelled |

**Both targets are missed:** the twin's rate, and 1%. We did not run the earlier rules on all these seeds, and the gain over their 9.0% on others is within chance. Of eleven failures that we did run on them, eight fail there too.

Three of the first five long pauses are new. All three workloads have wide tasks that grow, so we suspect [the rule for their memory](expected-memory.md), but did not trace them. The likeliest gap is that a lane within its share may still take memory that a growing wide task is expected to need.

Of the files in `workloads/`, 49 ran, 30 of them before the last change for small lanes that are ahead. Only `own-mix`, by the stricter reading, and the two `whole-machine-wait` files still have a violation. 0.6.0 is further off on `own-mix`, but the twin passes it. In `take-back` the p99 start wait is 175 ms, where an earlier run had at most 22 ms; we did not trace that. The large-pool mixes, `stale-demand` and the other large files were not run.

## The finer rules, with their stories

These details held when the manual was shortened for 0.9.0.

| Rule | Story |
| --- | --- |
| A borrower keeps a tenth of its slots if its lane pays for that, except beside a lane whose recent tasks there all took under a second, or beside wide or labelled tasks whose lane is far behind. It keeps its tenth when its lane shrinks to its sure share. | `Floor`, `UnevenLenders`, `PeerRoomTest` |
| A lane's tasks that cannot be slowed spend the same share, and are paid before its floors once the lane is 16 s ahead. | `Floor`, `ShortLane` |
| Where a lane cannot pay for its floors, each task keeps a fiftieth of its speed, and the rest goes to the oldest on that peer. | `CrowdedPeersTest` |
| A wide task that may be slowed needs room only for the most that others of its lane and shape have held, and for any one task beside it to reach its limit. Otherwise, and always within the sure share, a task whose limit is a whole peer's memory waits until no command runs there. | `PeerRoomTest`, `CrowdedPeersTest` |
