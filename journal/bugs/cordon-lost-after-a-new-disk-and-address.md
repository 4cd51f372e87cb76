# A cordon was lost after a new disk and then a new address

Id: ops-6. A model tester of the operator's tools found it.

**How it showed.** A cordoned peer got a new disk, and later restarted at another address. It ran tasks again, and a ghost was listed as cordoned.

**Cause.** A cordon knows its peer by disk or by address, and kept both as they were at first.

**Fix.** The view that admits the peer also brings its cordon up to date. Only a new disk takes a cordon over by its address, so a peer that merely swaps addresses cannot carry it off.

**Test.** `PeerStoriesTest.aCordonFollowsItsPeerToANewDiskAndThenToANewAddress`.
