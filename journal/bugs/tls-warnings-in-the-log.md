# Netty wrote its own warnings into a peer's log

**Found by** a model that read the logs of a large pool, one zone of which had been cut off.

**How it showed.** A stable peer's log had "Last write attempt timed out", on two lines in Java's own format, where every other event has one line.

**Cause.** A connection that is closed while its network is cut cannot send TLS's last message. Netty gives up after 3 s, and warns through `java.util.logging`. The peer had closed that connection on purpose.

**Fix.** That logger is off. The peer reports failed connections itself.

**Test.** `WorkersLinksTest.closingAConnectionThatTakesNothingLeavesNoWarning`.
