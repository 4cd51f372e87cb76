# One disk counted as two after addresses were swapped

Id: disks-1. A model tester of storage found it.

**How it showed.** After a power cut, a replica that had been 0.3 s behind came back at another replica's address, and two strangers at those of the other two.
The shard opened from that one disk, and 20 of 20 accepted tasks were gone.

**Cause.** Whoever was at a seat's address answered for it, which was meant for an empty disk in place of a lost one. Sealing counted seats, not disks.

**Fix.** `Survey` matches reports and seats one to one. That alone still loses tasks if one of two heard disks is old and strangers stand for the other two.
So an address no longer stands for anything. A peer says when its folder is new to the pool, and the planner notes that disk in the seats at its address as their replacement.

I first meant to let a folder remember where it was made. That fails when a peer returns to its first address after another has held a seat there.
A flag on the member alone is lost if the replacement restarts before the shard opens.

**Cost.** A seat and a member each store one more field. If a disk is lost while the whole pool is down, its replacement must start at the old address, or the shard needs
`allot recover`. Before, any peer there would do.

**Tests.** `AddressStoriesTest`. `model/seal.pml` has addresses now. With two terms the new rule holds in 2.1 million states. Trusting an address fails with one old disk,
and counting a disk twice fails with none.
