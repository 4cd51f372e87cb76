# A pool of another release looked like a lost one

**How it showed.** A peer that was started against a running pool of level 5 named the cause only in its log. Its status said that no member answers, and suggested `allot recover`, which could have made a second pool.

**Cause.** Releases with no level in common part at the handshake, so membership heard nothing.

**Mended.** The network remembers such a handshake for 30 s. Meanwhile a peer that is no member gives it as its status, and refuses a recovery (`UpgradeStoriesTest`, `TlsNetworkTest`).

The other wrong answers of an unfinished upgrade have no such refusal. They are histories that 0.8.0 allows, which its peers still serve, and a pool must be able to go back to it.
