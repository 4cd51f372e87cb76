# A zone with four of nine peers held three copies of some shards (seats-6)

**Found by.** A model tester of replication, on real peers.

**How it showed.** Five racks had one peer each, and a sixth had four. Its loss stopped a fifth of the shards, against the manual's promise.

**Cause.** A peer that is alone in its zone cost 93 once it had an even share of the seats, and a third seat in one zone cost only 50 to 62. So even load outranked the promise.

**Fix.** If no zone has half of the peers, such a peer costs 32: more than any second seat in a zone, and less than any third. Other pools keep the old price, as they cannot outlive their largest zone anyway.

**Cost.** In those pools a lone peer may hold more than an even share. An affected pool moves some copies once its proposer runs this release.

**Test.** `StrayZonesTest.noZoneWithUnderHalfOfThePeersHoldsThreeSeats` draws 100 layouts, and passed with 2,000. I expected the tester's layout to fail as a row of the older test. It passed there, where all peers join a pool of three in one view, so the new test also founds each pool at its full size.
