# Usage is negative after a peer dies (leads-1; open)

**Found by** a model tester of suspected bugs.

**How it shows.** Five peers of 4 slots ran long tasks, and two were killed. Steps of 10 s read 20, 20, 30.1, -1.2, -53.4 and 19.8 slots. The sum over all steps is right.

**Cause.** A sample is what a lane was charged plus what its open runs have used. A lost run is charged nothing, so all that it had used leaves the total in one step. A sample is also taken to cover 10 s, though the first after a change of owner covers more.

**Designs so far.** None is built.

| Option | What speaks against it |
| --- | --- |
| Keep lost runs in the total | Usage would no longer add up to the charges, which the black box requires (`usage_is_what_ran`). |
| Never let the total fall | A busy lane would read 0 for minutes after the loss. |
| Rewrite the samples since the run began | That is up to 60,000 rows for one lost run. |
| Store each loss with its span, and take it out evenly when reading | This is the one to build. It needs a stored total of losses, silent runs in the meter, rows that expire, and each sample's start, which a new owner must take over. |

**Test.** `SumsStoriesTest.noStepOfUsageIsNegativeOrAboveThePoolsSlots`, expected to fail.
