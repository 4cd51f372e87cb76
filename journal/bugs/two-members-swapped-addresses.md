# Two members that had swapped addresses never came back (swarm-56582)

**Found by.** The fault swarm.

**How it showed.** A pool of three was down to two members. Both restarted at each other's addresses, and the third started too. All knocked at each other for good, and no ballot began.

**Cause.** Each applicant replaces one member by its disk and the other by its address. That would leave a view of one, so each was refused, though both together leave two.

**Fix.** A draft admits two such applicants together. That alone changed nothing in the seed, as each voter had only its own application, and an empty draft starts no ballot. Such a voter now starts one, and the other's application comes with its promise. I first suspected the new guard against copied folders, which no peer here had reached.

**Tests.** The seed is in `SwarmTest`, and failed before. `ViewDraftTest.theOnlyTwoMembersAreReplacedTogetherIfTheyHaveSwappedAddresses` has the rule. It was not tried on real peers, and the SPIN model does not have it.
