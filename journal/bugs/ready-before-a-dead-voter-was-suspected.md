# A new peer was ready before a dead voter was suspected (N49)

**Found by.** The first test of [an earlier fix](ready-while-a-dead-peer-voted.md), which left it open.

**How it showed.** A machine lost power, and its successor joined within 5 s and answered `/readyz`. A tool then cut the next machine, and a pool of three or four stopped.

**Cause.** Readiness counted on every voter that was not a suspect.

**Fix.** It was thought that nothing could be done, as nobody knows of a death before it is detected. But the newcomer need not know who is dead, only who is alive. It now counts only the voters that it has heard of since it joined, which the heartbeats already tell. Founders and workers do not wait.

**Cost.** A stable peer is ready a round or two of heartbeats later.

**Not changed.** A pool of four or five can still stop if a peer fails while another is out for a restart. It has none to spare then.

**Test.** `ReplacedDiskStoriesTest.aNewcomerCountsOnNoVoterThatItHasNotHeard`.
