# Workers that vanished stalled the others' files (keys-10 of 0.9.0)

**Found by.** A model tester of tokens and the file store.

**How it showed.** Seven workers lost their network in a large fetch. A small file for an eighth then took 55 s, which was charged.

**Cause.** A reply holds one of a few dozen turns until it is written, and a write had 60 s.

**Fix.** At a desk, a frame fails once nothing of it has moved for 5 s, in either direction. The desk also hangs up on a worker that the view has stopped trusting, so a thousand that vanish together do not take 5 s each.

**Cost.** A reply must move 64 KiB in 5 s.

**Test.** `DeskLineTest.aFrameThatStopsMovingEndsLongBeforeItsOwnTime`. It failed with the fix undone. The one run of the script's control timed out while it set up its pool, with no verdict.
