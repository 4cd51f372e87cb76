# A roll made views back to back

**Found by.** A run of 0.9.0 with 4,000 real workers.

**How it showed.** A roll made up to 15 views a second, where the spacing for so many workers allows four.

**Cause.** Each petition says how long it may wait, but a sitting takes along all that waits. A worker's resignation outlived the worker, was then taken for a stable peer's, and called a sitting at once. So did each inquiry after the latest epoch, and the hail that a voter sends every second.

**Fix.** Those now wait as workers' petitions do, and a hail hurries only if a suspect's time is up. In a fleet, news of stable peers that ends no outage waits until 250 ms after the last view. Passing over, suspecting and removing wait no longer than before.

**What it cost.** In a fleet, a stable peer may get its tasks and shards back 250 ms later.

**Test.** `FleetViewStoriesTest.aRollOfWorkersKeepsItsViewsApart`. Without the fix, two views came 2 ms apart. We first mended only the resignation, and the test then found the hail. The 250 ms have no test, and no roll was run on real peers.
