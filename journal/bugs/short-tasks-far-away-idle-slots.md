# A test of shares passed only on a lucky seed

**Found by** a full run of the tests, after other mends had reshuffled the simulator's draws.

**How it showed.** `ClosedLoopSharesTest.noLaneIsHeldBackForOneThatWouldGainNothing` wanted over 80 of 160 slots for the deep lane, and got 79.6.

**Cause.** The floor lay at the pool's ceiling. With 40 ms each way and tasks of 100 ms, the pool fills about 100 slots, of which the thin lane has 20. Workers reckon with a round trip of at most 60 ms when they ask for tasks ahead, which is probably what sets the ceiling; that was not traced.

| Seeds | The deep lane | Mean |
| --- | --- | --- |
| 1 to 8 on 0.5.0 | 70.6 to 81.4, and over 80 twice | 76.2 |
| 1 to 8 when the test failed | 74.3 to 84.1, and over 80 once | 76.9 |
| 1 to 6, with all the tasks in one lane | 97.4 to 104.4 in all | 100.2 |

So nothing had got worse, and no lane is held back for the other.

**What was done.** The test now compares the two lanes' sum with what one lane gets from the same tasks, on four seeds, and wants 93% of it. The old floor is kept for each of those seeds, as an expected failure: `aDeepLaneGetsItsHalfOfThePoolThoughClaimsSpendLongInTransit`. The ceiling is not mended.

**Checked by** a model that did not write the change, by reading. It is sound. The thin lane's floor and the judge now hold on four seeds, and the old floor stays in sight. The margin is thin on both sides: the sum is about 96% of one lane's, against 93%, and the expected failure would pass if all four seeds got over 80, which about one seed in five does.
