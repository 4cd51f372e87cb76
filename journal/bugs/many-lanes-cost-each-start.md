# Many waiting lanes make each start costly (K37)

**Open.** No fix was tried.

**Found by.** The models that built 0.5.0, in a profile of the simulator.

**How it shows.** Four peers of 8 slots work through 3,000 tasks of 100 to 200 ms. Three simulated seconds took 0.23 s of CPU with the tasks in 10 lanes, and 5.0 s in 1,000. No stall has been seen on real peers.

**Cause.** Each round reads every waiting lane again.

**Idea.** Keep the lanes in order between rounds, and read only those that changed.

**Test.** `WaitingLanesStoriesTest.aStartCostsNoMoreBesideManyWaitingLanesThanBesideFew`, which allows twice the garbage, and finds 5.8 times.
