# A worker was removed though it could reach a voter (N60)

**Found by.** It was a known issue.

**How it showed.** A worker that was cut from its first four voters was removed, and its tasks ran again.

**Cause.** It tries one more voter only every 20 s, and removal takes 13. That limit is needed: when [every worker tried every voter](../worker-only-peers.md), the handshakes swamped voters that were only slow.

**Fix.** A worker cannot tell a cut from an overload, but a voter can. So each voter that is not starved calls a worker once that has been a suspect for 2 s, at most eight workers a second (`SuspectCalls`). The worker visits a caller whatever its rank. The call is a message that level 5 has.

**Cost.** Each voter dials a vanished worker once. If over about 80 workers are cut in this way at once, the rest are removed as before.

**Test.** `WorkerWatchTest.aWorkerThatReachesOnlyItsLastVoterStaysAMember`.
