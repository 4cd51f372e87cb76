# A silent stable peer held a worker's files for two minutes (keys-5 of 0.9.0)

**Found by.** A model tester of tokens and the file store.

**How it showed.** One stable peer of five was paused. A token worker's results came 120 s late, and the lane was charged for that.

**Cause.** A call waited two minutes on its connection. A new view changed the peer only for later calls, and a probe that reached another peer kept the store from counting as away.

**Fix.** Whenever the worker turns from a peer, it hangs up on all its calls there, and they go on with another. It turns when the view suspects the peer, when a call fails there, or when a probe gets no answer in 10 s. It no longer turns to a seed, which may be the silent peer.

**Test.** `JoinTokenTest.aCallLeavesAStablePeerThatTheViewNoLongerTrusts`. At first it passed with the fix undone, as it waited for 60 s, and the peer hangs up on an idle line after 30. It now waits for 20 s, and then failed without the fix.
