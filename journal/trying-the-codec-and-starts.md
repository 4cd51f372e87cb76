# Trying the codec, shared starts and kept offers

[The codec](generated-codec.md), [the sharing of starts](sharing-starts.md) and [kept offers](kept-offers.md) had hardly met the black box. A tester who wrote none of them ran it, and read the tests that had been changed.

## The black box

Each scenario ran once, with seed 1, on seven cores of a machine whose load was 50 to 110.

| Scenario | Verdict |
| --- | --- |
| `upgrade` from 0.6.0, `key-replaced`, `shard-lost`, `whole-pool-bad-disks` and the four `workers-*` | Passed. |
| `job-limit-in-faults` | Passed with 5,189 results. 0.6.0 ran beside it, and had 5,718. The earlier gap of over a half did not come back. |
| `no-suspend` | **Failed.** The last of nine starts came after 1.05 s, where 1 s is allowed. |
| `uneven-cpus` | Not run, as it needs eight cores. |

In `no-suspend`, the borrower's three tasks that cannot be slowed are packed on one peer. The waking lane then needs four starts on each of the others. A price is good for only one start that slows others, so those take four rounds in turn. The simulator takes 35 ms for them, and the crowded peers took up to 450 ms for one. Under more load, two further runs failed with waits of 1.5 and 3.1 s, and so did 0.6.0, with 1.2 s. Granting several starts on one price would shorten the chain, and was not tried.

## All lanes came to be ahead

`SharedStartsTest` runs for a minute. We ran its workload for the promised ten, with seed 4, and the pool slowed down as it went.

A lane's lead is its starts less its part, and the parts add up to the starts. So nothing pulled the sum of the leads back to zero. In a trace, the lanes' mean lead grew from 0.1 s to 1.2 s in five minutes, and their starts fell from about 1,240 to 1,020 a second. Nearly every lane was then paced, for nobody's gain. We did not find which error feeds the sum. No sampled lead was at its bound.

Lanes now gossip their leads, and a positive sum is forgiven over 10 s, by weight. We did not measure letting each lead fade by itself, which would forgive real leads too.

| Ten simulated minutes | Tasks a second | Worst error by the weights | By the judge's dues |
| --- | --- | --- | --- |
| 0.6.0 | 1,348 | 0.9% | 2.8% |
| Before | 1,088 | 1.8% | 2.9% |
| After | 1,220 | 0.6% | 4.9% |

Over one minute, two other seeds lose 1 and 4% of their starts by it. `short-of-cpu` has no violation either way: 728 tasks a second and 1.4% off, against 734 and 0.8%. A tenth of 0.6.0's rate is still missing.

The judge reports violations in all three ten-minute runs, and most after the mend. It finds the heaviest lane due only 76 of its 80 slots, as it does not count tasks that are on their way in. So it finds the other lanes 3 to 4% short. We left the judge as it is.

## Changed tests

| Test | Verdict |
| --- | --- |
| `BorrowingStoriesTest`'s cancelled claim | **Weaker, and restored.** Its task was never claimed. The story now cancels a claim that waits at its worker, and fails if the worker keeps it. |
| `drawn-mix` | **Weaker, and bounded again.** A lane that was alone at its level could have any number of slots, which was so for 30 of the first 100 seeds. Counted by speed, each level may now have only its due. In two kept records of seed 1, it had 15.6 and 15.8 of 16 slots. |
| `SharedStartsTest` | As strict, since weights are what is promised. Before the mend above, four seeds were 1.3 to 2.0% off by them, and 2.5 to 7.6% by the judge. Its first form's two seeds were 4.1 and 3.3% off in starts over 30 s. |
| The share judge | Unchanged. |
| `Operator.redirectWorkers` | It does only what the manual tells operators to do. |
| `WorkerFaults.strikeAlone` | It checks both trust and probation. |
| `TaskCheck.ownLaneWas` | A task with no id is judged as one whose lane is unknown always was. |
| `StrayZonesTest` | As strict, as `ZoneSeatsTest` fixes the number of seats. |
| `ForkServerTest`, `StoppedPeerTest` | Stricter. |
| `HostChangesTest`, `FollowingTest` | The assertions are the same. |
