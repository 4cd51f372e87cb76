# A line's `position` was not its item for others (callers-2, scripts-9, scripts-12)

**Found by** a model tester of the clients.

**How it showed.** JSON lines had the positions 3, 1 and 2. A follower by item ran though item 1 had failed, and `allot cancel JOB:1` cancelled item 3.

**Cause.** Others find an item by its key, and `submit` made that of the line's number.

**Fix.** The key is made of the position. Two lines with no key that are the same item are refused, as they would be stored once.

**Cost.** Such lines now need keys. At first, repeating a job that 0.7.0 had sent ran every task twice, as a model tester showed (recheck-links-2). `submit` now lists an existing job that gets positions, and keeps the keys of its lines if it has such (`aJobThatWasKeyedByLineIsResumedSo`). That job keeps the old bug.

Another model tester found that both mends had done harm. Lines with positions that extended a job of plain lines were taken for such a repeat, and dropped with exit code 0 (scripts-12). Every line with no key is now stored with its position, so only older jobs lack them (`linesWithPositionsExtendAJobOfPlainOnes`). And positions had become a part of the name of a job of keyed lines, so one of 0.7.0 could not be resumed (scripts-9, `positionsAreNoPartOfTheNameOfAJobOfKeyedLines`). Both tests failed without their fixes.

**What stays.** A job whose first tasks came from 0.7.0, an array or a program still looks like an older one. Lines that extend it need keys, or they are compared with its first tasks, and taken for those if they are equal. To go by positions whenever the tasks differ would run an older job twice if it was repeated with another option. `soDoTheyExtendAnArray` is expected to fail.

**Test.** `PipelinesTest.aLineIsFoundByItsPosition`.

**Since level 7,** what stayed open here is ended or refused by [sealing jobs](../sealing-jobs.md).
