# A worker that ran through a refound named a false cause (N28)

It was a known issue of 0.7.0.

**How it showed.** The worker said only that it was cut off, and advised checking the network.

**Cause.** A pool dropped all messages of another pool but knocks, and a member does not knock.

**Fix.** A member that is cut off already searches for a later view. Another pool now answers that search as it answers a knock, and the status gives that answer first. The peer does not leave on that word, as its own pool may still run at other addresses.

**Test.** `MisleadingReportsStoriesTest.aWorkerThatRanThroughARefoundNamesTheCause`, which was expected to fail.
