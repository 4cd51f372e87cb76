# Trying the share rules

A model that wrote none of the rules for [crowded peers](crowded-peers.md), [standby](standing-by.md) and [expected memory](expected-memory.md) looked at what they cost. Figures are simulated, from one run each, unless they say otherwise. Errors are beyond what the judge excuses.

## A fiftieth of a slot

`many-light-lanes` failed by 5.2%. The two lanes that were short ran two tasks each, at a hundredth of full speed. A worker reported a run once it was 250 ms off, which at that speed takes tens of seconds. So each lane's lag swung by 0.8 slot-seconds every half minute, and ten minutes' due is only 12.

Now a run under a tenth of full speed may be off only by what it uses in 2.5 s, or by 25 ms. That lets `COARSE_SLOTS`, which damps tiny lanes' weights, be smaller.

| Reports | `COARSE_SLOTS` | Worst lane: the file's seed | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- | --- | --- |
| As before | 0.12 | 5.2% | 6.5% | 3.1% | 4.5% |
| As before | 0.03 | 162% | 35% | | |
| Sooner | 0.12 | 9.7% | 10.8% | 8.2% | |
| Sooner | 0.06 | 8.1% | 7.3% | 4.2% | |
| Sooner | 0.03 (chosen) | 3.6% | 4.8% | 2.9% | 3.9% |
| Sooner | 0.015 | 3.6% | 3.5% | 3.7% | 99% |

Each half alone does harm. We did not trace the 99%, which warns against going lower.

**The mend is partial.** Of seeds 4 to 9, which we did not tune on, three fail, by 6.1 to 8.9%. Before, four failed, by 5.8 to 7.1%. So on unseen seeds the gain is within chance. The failing windows that we saw begin before the lanes' due falls tenfold. We suspect the lag that a lane carries from its larger due, which is then repaid.

`tiny-lanes` is 3.3% off, but 47% of its tasks are slowed at some time, against 35% before. With all three changes, five of the share seeds 80001 to 80060 fail, where those and two more did. One of them, 80031, went from 6% off to 11%. The next 36 seeds with many tiny lanes pass, as they did.

## Spare GPU peers

No value of `Standby.MOST_SPARE` clears either file. Rows marked * lack the other two changes.

| Borrowers | `MOST_SPARE` | Median wait; p99 | Violations |
| --- | --- | --- | --- |
| Preemptible | 1/16* | 0 s; 12.3 s | Other lanes 6.8% short; sure share |
| | 1/32* | 0 s; 12.3 s | Other lanes 10.9% short |
| | 1/128 | 4.4 s; 43.7 s | Another lane 5.8% short |
| | 1/1000* | 3.9 s; 41.5 s | Sure share |
| | 1/1000 (chosen) | 4.4 s; 40.4 s | Sure share |
| | No standby* | 9.5 s; 206 s | The wide lane 13.5% short |
| Not preemptible | 1/16*, from the earlier study | 95 s; 294 s | The wide lane 23% short; sure share |
| | 1/128 | 121 s; 349 s | The wide lane 8.7% short |
| | 1/1000 (chosen) | 121 s; 349 s | The wide lane 9.5% short |
| The same, from 900 to 1,500 s | 1/16*, from the earlier study | 0 s; 44 s | Other lanes 5 to 6% short |
| | 1/1000 (chosen) | 55 s; 125 s | The wide lane 11.8% short |

"Sure share" means that the lane `reports` was slowed while within its sure share. Earlier runs without standby showed that too.

A thousandth is the only value tried at which every lane is within 5% beside preemptible borrowers. On this pool it keeps the lane's mean, rounded down. Without eviction it moves the later shortfall from the other lanes to the wide one, and makes it larger. The twin fails that file too, by 21%. We ran no pool large enough for a thousandth to be a whole peer.

Rounding down left a lane of one task at a time with no peer, and `StandbyStoriesTest` failed. So the sixteenth still holds for a lane's first peer, if that is busy at least half the time.

## Long pauses for memory

The guess about seeds 80229, 80243 and 80262 was wrong: two ways of not squeezing a task that will grow changed none of the pauses.

A trace of admissions showed a remembered peak of 100 MB for tasks that grow to as much as 86,016. A simulated task is a sleep, which has no measured peak. The worker asked what it held after its end, and the simulator then answers with its first size. Now the worker reads it before the end. Real commands have a measured peak, and never had this fault.

All three pauses are gone. Seed 80243 now has lanes 8 and 12% short instead, exactly as it has without the rule for expected memory.

On three real peers with 1,000 MB each, nine wide commands held 50 MB. Then four of the same shape grew to 900 MB, while six of another lane held 250 MB each. Three started beside those, and were paused for 15 to 20 s until they ended. All succeeded at their first attempt.

## Not traced

The p99 start wait of `take-back` was not measured again. One run takes over eight minutes. It was [traced later](whole-machines.md#the-take-back).
