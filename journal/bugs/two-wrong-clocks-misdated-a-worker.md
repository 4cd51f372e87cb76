# Two wrong clocks misdated a worker (ledger-2)

**Found by.** A model tester of the core, on real peers. 0.7.0 has it too.

**How it showed.** Two of five stable peers had clocks that were 60 days behind. They corrected themselves, but a worker with a right clock took their machines' date. It accepted an expired token, and the week's charges lacked its work.

**Cause.** A worker's only neighbours are its two watchers, so their clocks were a majority in a pool of any size.

**Fix.** A watcher tells a worker the pool's date in place of its own clock. That needs no new message, so it also mends workers of 0.7.0.

A worker could have asked all the voters instead. We did not build that, as each voter would then need a link to each of 4,000 workers.

**What stays.** A stable peer still judges by its own neighbours, so it is misdated if most of those are wrong in one direction.

**Test.** `DateStoriesTest.twoWrongClocksOfFiveMisdateNoWorker` failed without the fix. The find's script then held three times, as did its control.
