# A lane with five sizes of GPU task got no GPU (fair-1)

**Found by.** A model tester of shares, on real peers.

**How it showed.** Two equal lanes needed the pool's 8 GPUs. The one whose tasks had five memory sizes held none, and the other 7.9. With four sizes they shared evenly.

**Cause.** A lane's gossip had its whole demand, but only four of its confined shapes. The rest was taken for plain work, which could fill the lane's share elsewhere, so the lane was never owed a GPU.

**Fix.** Shapes that fit the same peers in the same way are merged, and all are told. The same cut at four was in the bids: if four shapes waited for GPUs, the lane's plain tasks bid for nothing, and borrowed no idle slot. Bids now come from [the front](many-sizes-stalled-a-peer.md), which has a place for a shape that needs less. Where over 16 limits compete, those of whole peers and devices now go before those of widths.

**Test.** `ManyShapesStoriesTest.aLaneGetsItsGpusHoweverManySizesItsTasksHave`, in which the lane held 0.0 GPUs. The story of plain tasks beside it passed before too, by another path, and only guards the front.

**Cost.** Gossip grows by one entry for each further kind of shape. A pool with over 16 scarce sets of peers still leaves the rest out of its dues.
