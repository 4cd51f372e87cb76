# `allot results` never ended on a busy lane (clients-27)

**Found by.** A model tester of the clients.

**How it showed.** With a lane that finished 200 tasks a second and a client 100 ms away, the listing went on for as long as the lane did.

**Cause.** It ended only at an empty page, and each round trip brought new results.

**Fix.** A page whose tasks reach the end of every shard has `more: false`, and the listing stops after it. While a shard is out of reach no page says
so, and the listing still needs an empty one.

**Test.** `JobStoriesTest.aListingOfABusyLaneReachesItsEnd`.
