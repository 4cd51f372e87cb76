# A stopped peer logged a NullPointerException

**Found by** a model tester of the core, as a lead. It repeated twice of twice on four real peers, by SIGTERM to one whose disk was frozen.

**Cause.** The peer had stopped its loop, and waited for its disk while its port was still open. A new connection was then never attached to a link, and its first message found none. The log said `turned away a caller`. Nothing else came of it.

**Fix.** Such a message is dropped.

**Test.** `TlsNetworkTest.aPeerThatHasStoppedBlamesNoCaller`.
