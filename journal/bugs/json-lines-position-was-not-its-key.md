# A line's `position` was not its item for others (callers-2)

**Found by** a model tester of the clients.

**How it showed.** JSON lines had the positions 3, 1 and 2. A follower by item ran though item 1 had failed, and `allot cancel JOB:1` cancelled item 3.

**Cause.** Others find an item by its key, and `submit` made that of the line's number.

**Fix.** The key is made of the position. Two lines with no key that are the same item are refused, as they would be stored once.

**Cost.** Such lines now need keys. At first, repeating a job that 0.7.0 had sent ran every task twice, as a model tester showed (recheck-links-2). `submit` now lists an existing job that gets positions, and keeps the keys of its lines if it has such (`aJobThatWasKeyedByLineIsResumedSo`). That job keeps the old bug.

**Test.** `PipelinesTest.aLineIsFoundByItsPosition`.
