# A link stuck to whichever peer a stale name had led to (ring-1)

**Found by.** A model tester of the core.

**How it showed.** Five peers that go by name came back from a power cut at each other's IP addresses, and the name service followed 5 s later. After 280 s none was ready, and each advised `allot recover`. If only two restarted, the JVM's own cache of names was lag enough, and healthy peers were removed.

**Cause.** A link took any peer that answered its dial. The wrong peer dropped each envelope but acknowledged its frame, so the connection was never silent or idle, and the name was never looked up again. The simulator has no names, so no seed could find it.

**Fix.** A connection whose other end goes by another address than the one dialled is used for only 6 s, and never replaces one to the peer that bears the address. The link leaves it as it leaves a retired key's, so no message is lost. The JVM keeps a name for 1 s, where it kept it for 30.

Refusing such a connection would be simpler, but `--join` may name a peer by any of its names. The first draft dialled again at once, as for a retired key, which would have kept an unused link alive for ever.

**Cost.** A peer that waits to join through such a name shakes hands every 6 s. Most dials ask the name service.

**Tests.** In `TlsNetworkTest`, `aNameThatLedToAnotherPeerIsTriedAgain` and `aLinkUnderAnotherNameClosesOnceUnused` fail without the fix. The test of a silent connection had reached its peer under another name, and would now have passed by this rule alone, so its peer now bears the relay's address. The shorter cache has no test in the project. With the tester's script, the pool is whole 9 s after the names are right, and no healthy peer is removed when two restart.
