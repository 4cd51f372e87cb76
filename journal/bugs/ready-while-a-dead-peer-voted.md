# A new peer was ready while a dead one still voted (kit-5)

**Found by.** A model tester of the operator's tools, in a run of random operations.

**How it showed.** The machines of a pool of three were replaced one at a time, each at a new address, waiting for `/readyz` in between. After the second the pool stopped, and asked for `allot recover`.

**Cause.** A dead peer keeps its vote for the 13 s until it is removed. With its successor that makes four voters, of which all three that run are needed. Readiness looked only at the shards' copies.

**Fix.** A peer that has just joined is not ready while the votes of suspects leave the pool none to spare, and its status says so. Once it has been ready, a later suspect does not change that, or one failure would take every peer out of a load balancer.

**Cost.** In a small pool, such a peer is ready up to 13 s later.

**Left open, and [mended later](ready-before-a-dead-voter-was-suspected.md).** A machine that loses power is not a suspect for its first few seconds, and a peer that joins then is ready at once. The first version of the test showed this, and is kept. To wait out that time would delay every start, and was not tried.

**Tests.** In `ReplacedDiskStoriesTest`, `soCanMachinesBeReplacedByOthersAtNewAddresses`, and the expected failure `evenIfEachComesRightAfterAPowerCut`.
