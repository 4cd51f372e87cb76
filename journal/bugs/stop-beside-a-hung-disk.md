# A stop beside a hung disk makes a pool of four refuse tasks (pool-5)

**Open.** A model tester of the core found it on real peers.

**How it showed.** The disk of a peer with no tasks hung, and another peer was granted its stop. Submissions got 503 for about 30 s, until the hung peer was a suspect and the grant was taken back. No loss was seen.

**Cause, by reading.** Only a peer with tasks tests its disk, and a hang takes 30 s to count. `StopSafety` goes by the view, which shows that peer as sound.

**Why it stays.** There was no time for a try. To test idle disks too would not help with a hang of under 30 s, as in the find. Either a grant must wait for a fresh write on every disk that it counts on, or a stopping peer must keep its seats until their successors have committed.

**Test.** `StopRequestStoriesTest.aStopBesideAHungDiskRefusesNoTask` is expected to fail.
