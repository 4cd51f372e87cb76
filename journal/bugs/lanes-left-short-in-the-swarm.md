# Nine causes that left lanes short in the share swarm (parts of N63 and N64, K52, K57)

**Found by.** A model that traced the failures of `allot swarm --shares`, with each lane's due, lag and deadlines printed beside each peer's tasks every 5 s. The seeds were 810001 to 810200, then 830001 to 830200 and those of `MissedSharesTest`.

Each cause has a test in `ShortLaneStoriesTest` that failed before, but for the last, which is in `BidTest`.

| Seed | Cause | Fix |
| --- | --- | --- |
| 810055 | A trickle of GPU tasks woke anew whenever it ran dry, and its second task then waited 0.6 s for news. We had blamed long tasks that took its peer. | A few brief tasks await no news. |
| 810121 | All lanes were at the bound of their lag. That common lag was taken off the bounded lag, so a tiny lane that was 22 s behind looked level, and started nothing elsewhere. | It is taken off before the bound. |
| 810010 | A lane with some tasks that cannot be slowed never counted as overserved, so nobody started beside its other tasks. | It counts if any of its running tasks can be slowed. |
| 810133 | Such a lane's share paid twice: for the tasks that cannot be slowed, and for the floors of the rest. | Only what is left of it pays for floors, [once the lane is far ahead](floors-beside-tasks-that-cannot-be-slowed.md). |
| 810151 | A wide task kept room under a cap for minutes, while a long task was in its way. Its own lane, and a sibling of brief tasks, had nothing. | One task of its own lane may use that room until only brief ones are in the way. Letting siblings in [was undone](backfill-starved-a-wide-task.md). |
| 810185 | Siblings within a task of their dues keep up to 300 s of lag, and one that has nothing keeps 8 s. So they rounded their dues up ahead of it. A narrow task whose turn had come in its own lane also went before all siblings. | A lane that lacks more than a task counts as no less behind than they. Only wide tasks go before siblings for their turn. |
| 830031, 830138 | Lanes of GPU tasks took turns by at most 8 s of their lags. One that had waited 400 s gave the peer back after 100. | Tasks that cannot be slowed go by all their lag, as under a shared cap. |
| 70591 | A task of unknown length was taken to last half as long again as it had. So after eight minutes of gathering, a reservation moved to a task that had just begun. | It is taken to last as long as the gathering has. |
| 810090 | A narrow lane that was 4 s behind put a long task on a peer that had been gathering for minutes. | After a minute, only a lane that has lately gone without more may do so. |

**What failed.** The rule for 810185 at first applied to every lane that lacked a whole task. That levelled the lags by which a cap's losses are shared, and `FullCapStoriesTest` found a lane of short tasks 13% off.

In 810062, a lane stopped the tasks of one that had gone without nearly as much, as `Prices` drops that figure for the other lane. Keeping it ended the stops, but the lane was as short as before, and `CrowdedPeersTest` failed with its first form. We undid it.

In 920158, a lane of whole-peer tasks waited 400 s, and soon lost the peer again for being 10 s ahead. We let such a lane count as owed until it was 24 s ahead. It lost the peer two minutes later and still failed, so we undid that.

The black box's `slowed-split` once left four borrowers at speed 0. A lender's reruns filled their peer just before it fell within its sure share. We wrote a rule that a lane with little backlog fills no peer, but 40 simulated runs did not show the fault without it, so it is left out. It is of N68's kind, and has no test of its own.

## Results

**Fresh seeds gained nothing.** Each mend holds in its story, but causes are many and each is rare.

| By the mended judge | Fail | Have a backlog under half its due | Slots busy |
| --- | --- | --- | --- |
| 810001 to 810200, which were traced | 15, then 11 | 3, then 3 | 92.2%, then 92.2% |
| 920001 to 920200, which chose no rule | 12, then 13 | 4, then 5 | 91.6%, then 91.7% |

On the scheduler of 0.8.0, 200 further fresh seeds (940001 to 940200) were run. By the mended judge 21 fail, and 5 have a backlog under half its due, with 91.4% of the slots busy. By the old judge 18 fail. All those 18 also fail on 5e5d9978, before the last mends of [lag](lag-leapt-when-a-decider-moved.md) and [floors](floors-beside-tasks-that-cannot-be-slowed.md). None was traced.

On real peers with crowded cores, `tenmin.py` ran once for each of three mixes. With `gpus` and `limits`, every lane was within 3.5% of its due. With `caps`, a lane of 0.4 s tasks that may not be slowed had 6.76 slots, of a share of 7.2 that allows it 7 tasks. The others were within 3%.

## What is left

- **A whole-peer task waits for a long task on every peer** (830051, 920089, 920158, 920161). Narrow tasks that came in the same moment are spread over all peers, and last up to ten minutes. This is most of the lanes under half their due. Only eviction, or knowing lengths, would mend it.
- **One task holds the only scarce peer, or most of a cap, for most of ten minutes** (810144, 810151, 810185, 920148).
- **A lane gathers on one peer, while lanes that are ahead keep refilling the other** (810044). This seed passed before the mends.
- **A narrow lane's lead fades as drift** while a wide lane is blocked (810183).
- **Few long tasks finish in a window** (810015, 810152, 810167), which is K58.
- **Slots idle** for a debtor or for a wide task, where the judge sees no reason (810034, 810180).

A tester once saw the status give equal lanes dues of 3 and 17 after an outage. Eight simulated outages gave 10 and 10 throughout.
