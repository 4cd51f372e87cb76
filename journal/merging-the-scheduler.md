# What the whole suite found in the new scheduler

The deciders, their last rules, eviction, the quick takeover and the testers' mends met within an hour. Each had passed the tests that its author chose. These are the faults that only the whole suite showed.

## A congested shard got nothing

`BriefTasksTest` had 98.6% of the slots busy after a flood, against a limit of 99%. Seven of ten seeds had over 99.99%, so it looked like an unlucky seed. It was a starved shard.

A congested shard takes no grants, and goes by its budget. But a lane's budgets are withdrawn while its search for room has failed, as it does on a full pool. One shard then held 2,000 tasks and ran none for seconds, while its siblings took every slot and ran dry. With nothing running, it also never learned that it was no longer congested.

| Slots busy on seeds 1 to 10 | Seed 1 | Worst |
| --- | --- | --- |
| As it was | 98.63% | 98.63% |
| A shard that runs dry reports at once. This was a wrong guess, and is not kept. | 99.04% | 97.45% |
| A congested shard that holds nothing takes grants | 98.96% | 98.96% |
| ... and so does one with no budget | 100.00% | 99.94% |

The wrong guess would have passed the test. Only the other nine seeds showed that it mended nothing.

## Evicted work was forgotten in a crash

A lane's row holds the work that it has lost to evictions. It was written only when something else changed it, such as a grant. The story that crashes the pool had passed because one happened to follow. The row is now written with the eviction.

## Tiny lanes are not mended after all

The test of lanes that are due a fiftieth of a slot passed with the deciders' last rules, and lost its mark as an expected failure. With the testers' mends merged, such lanes are 10% over again. I did not find which change does that, and put the mark back.
