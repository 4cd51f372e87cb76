# A stop beside a hung disk made a pool of four refuse tasks (pool-5)

**Found by** a model tester of the core, on real peers.

**How it showed.** The disk of a peer with no tasks hung, and another peer was granted its stop. Submissions got 503 for about 30 s, until the hung peer was a suspect and the grant was taken back. No loss was seen.

**Cause.** Only a peer with tasks tested its disk, and a hang takes 30 s to count. `StopSafety` goes by the view, which showed that peer as sound.

**Fix.** While a stable peer has its turn and no grant, every other writes to its disk each second. One whose write has taken 2 s puts itself on probation, on which no grant counts. A turn lasts at least 5 s, so that comes in time. It needs no new format. To make that peer a suspect would have ended its tasks for one slow write.

**Test.** `StopRequestStoriesTest.aStopBesideAHungDiskRefusesNoTask` was expected to fail. On four real peers, one with a frozen ext4, no submission was refused in 60 s, and the stop went through after the thaw.

**Cost.** Each stable peer syncs a small file once a second during such a turn. A write of 2 s holds up a small pool's roll for 30 s.

**Limits.** A hang that begins in the last 3 s before a grant acts like one just after it. A pool of three has no probation, and at most a tenth of a larger one, or one peer, stands aside.
