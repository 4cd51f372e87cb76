# A new peer took a running one's address (ring-2, ring-3)

**Found by.** A model tester of the core, on real peers.

**How it showed.** In ring-3, a machine was cut off, and a standby started under its name on an empty folder. A task's second attempt began 4.8 s after the cut, and the first ran until 8.9 s. In ring-2, a new peer had a healthy one's `--advertise`. The healthy one was removed within 2 s, and its at-most-once task was lost.

**Cause.** An applicant replaced the member at its address at once. That is right only if the member's process has ended.

**Fix.** A new folder in the member's own [location](new-disk-stood-for-one-that-had-moved.md) shows that, and still replaces it at once. Any other new folder waits until the member has been removed, and its status says why (`RemovalPolicy.holdsBack`). The second attempt of ring-3 now begins after 16.3 s, as it does with no standby.

I first had the sponsor turn the applicant away. The proposer then never heard of it, and its probes reached the newcomer, which excused the dead member for over 40 s. So the proposer holds it back, and stops probing that address.

**Cost.** A new machine under a dead member's address joins up to about 15 s later.

**Test.** `AddressStoriesTest.anotherMachineGetsASilentMembersAddressOnlyOnceThatIsRemoved` failed before.

**What is left.** The fix did not end ring-2. A peer takes any caller's word for its address, and the newer connection wins. So the newcomer takes the healthy peer's links, and that one is suspected and restored again and again, in about 90 views, until it is removed. `TlsNetworkTest.aSecondPeerUnderOneAddressDoesNotTakeItsLink` is the expected failure. A mend would have to test the old connection before it gives it up, and was not tried.

By reading, ring-3 remains if the standby starts on a used folder, or if no id or path tells the two machines apart.
