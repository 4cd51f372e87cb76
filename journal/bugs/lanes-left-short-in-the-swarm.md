# Nine causes that left lanes short in the share swarm (parts of N63 and N64, K52, K57)

**Found by.** A model that traced the failures of `allot swarm --shares`, with each lane's due, lag and deadlines printed beside each peer's tasks every 5 s. The seeds were 810001 to 810200, then 830001 to 830200 and those of `MissedSharesTest`.

Each cause has a test in `ShortLaneStoriesTest` that failed before, but for the last, which is in `BidTest`.

| Seed | Cause | Fix |
| --- | --- | --- |
| 810055 | A trickle of GPU tasks woke anew whenever it ran dry, and its second task then waited 0.6 s for news. We had blamed long tasks that took its peer. | A few brief tasks await no news. |
| 810121 | All lanes were at the bound of their lag. That common lag was taken off the bounded lag, so a tiny lane that was 22 s behind looked level, and started nothing elsewhere. | It is taken off before the bound. |
| 810010 | A lane with some tasks that cannot be slowed never counted as overserved, so nobody started beside its other tasks. | It counts if any of its running tasks can be slowed. |
| 810133 | Such a lane's share paid twice: for the tasks that cannot be slowed, and for the floors of the rest. | Only what is left of it pays for floors. |
| 810151 | A wide task kept room under a cap for minutes, while a long task was in its way. Its own lane, and a sibling of brief tasks, had nothing. | Brief tasks, and one task of its own lane, may use that room until only brief ones are in the way. |
| 810185 | Siblings within a task of their dues keep up to 300 s of lag, and one that has nothing keeps 8 s. So they rounded their dues up ahead of it. A narrow task whose turn had come in its own lane also went before all siblings. | A lane that lacks more than a task counts as no less behind than they. Only wide tasks go before siblings for their turn. |
| 830031, 830138 | Lanes of GPU tasks took turns by at most 8 s of their lags. One that had waited 400 s gave the peer back after 100. | Tasks that cannot be slowed go by all their lag, as under a shared cap. |
| 70591 | A task of unknown length was taken to last half as long again as it had. So after eight minutes of gathering, a reservation moved to a task that had just begun. | It is taken to last as long as the gathering has. |
| 810090 | A narrow lane that was 4 s behind put a long task on a peer that had been gathering for minutes. | After a minute, only a lane that has lately gone without more may do so. |

**What failed.** The rule for 810185 at first applied to every lane that lacked a whole task. That levelled the lags by which a cap's losses are shared, and `FullCapStoriesTest` found a lane of short tasks 13% off.

In 810062, a lane stopped the tasks of one that had gone without nearly as much, as `Prices` drops that figure for the other lane. Keeping it ended the stops, but the lane was as short as before, and `CrowdedPeersTest` failed with its first form. We undid it.
