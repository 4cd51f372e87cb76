# A pool that was stopped in good order needed both of its last two disks

Ids: operator-7, history-11. Model testers of the operator's tools and of clients' records under faults found them.

**How it showed.** Five or seven peers were stopped with SIGTERM, and one of the last two lost its disk. The pool stayed down. After SIGKILL it came back.

**Cause.** A stop was a drain. Each peer gave up its vote, until two voters were left, and recovery needs three quarters of the voters' disks.

**Fix.** Stopped peers keep their seats where the voters would otherwise fall below 8 or 4. [The design](../stopping-a-pool.md) has the options and the cost.

**What stays.** From 12 peers on, a power cut spares the votes of three or more disks, and a stop only two (`aPoolOfTwelveComesBackWithoutThreeDisksAsAfterAPowerCut`, an expected failure).

**Tests.** `StopStoriesTest.thePoolComesBackWithoutTheDisksThatStoppedLast`, with stops together and two minutes apart, and `JoinAndLeaveTest.aStoppedPeerKeepsANeededVoteForADay`.
