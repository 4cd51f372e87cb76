# A cordon missed a machine that had been set up anew (kit-3, kit-4)

**Found by.** A model tester of the operator's tools.

**How it showed.** The machine `h3` was installed anew at its address, as `h3.example.com`. `allot cordon h3` succeeded and cordoned only the peer that had gone, and the machine's address was refused as ambiguous (kit-4). A cordoned host that came back with both a new disk and a new address took tasks (kit-3).

**Cause.** Peers that are down can be cordoned, so names were looked up among those too, and an exact name beats a short one. A cordon knows its peer by its disk, or by its address and host name.

**Fix.** For kit-4, a gone peer whose address a member has taken counts only if no other peer has the name (`PeerNames.peersOf`). It cannot simply be left out, as it may come back at another address.

**Still open.** We tried no fix for kit-3. Going by the host name alone would cordon a host's other peers when only one was named, so a cordon would have to store how it was given.

**Tests.** `PeerNamesTest.aCordonIsForTheMemberThatTookAGonePeersAddressUnlessOnlyThatHasTheName`. `PeerStoriesTest.aCordonOutlastsANewDiskAndANewAddressAtOnce` is the expected failure.
