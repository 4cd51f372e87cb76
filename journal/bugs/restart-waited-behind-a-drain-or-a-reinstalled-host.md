# A restart waited for ever behind a drain, or a machine that was installed anew

Ids: rolls-4, rolls-5. A model tester of stops and restarts found them on real peers.

**How it showed.** `allot restart` of a draining peer stayed queued, with no reason given. After `allot stop` and a new installation, no other peer got a turn, and `allot stops cancel HOST` succeeded and did nothing.

**Cause.** Only a peer that is up gets a turn, and the manual's "restart the peer" meant its process. A reinstalled machine has new ids, so the old peer stayed away, and its name led to the member that had taken its address.

**Fix.** A request for a draining peer is refused, and says how to end the drain. So is one for any stable peer while a drain lacks three peers that stay. A drain that begins later ends the request, and the command says so. A newcomer with the host name and address of a peer that is away ends the wait for it. A cancel looks for a name first among those that `allot stops` lists.

**Why a restart does not end a drain.** A drain often means that the machine is about to be taken away, and a roll must not bring it back into service.

**Cost.** None known. A name ends only a wait that an operator could end too, and no vote or seat.

**Tests.** In `StopRequestStoriesTest`, `nothingWaitsBehindADrainThatCannotEnd` and `aMachineThatIsInstalledAnewHoldsUpNoOther`.

Both were later seen to fail with the fixes undone.
