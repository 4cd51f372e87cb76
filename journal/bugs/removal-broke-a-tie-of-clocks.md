# A removal broke a tie of clocks (recheck-back-6)

**Found by.** A model tester of the mends, on real peers, from another's lead. The code before those mends has it too.

**How it showed.** Two clocks of four were two hours ahead, and a peer with a right clock stalled for 30 s. The pool's date jumped, and the tie kept it wrong when that peer was back. All 20 tasks ran an hour early, and a valid token was refused.

**Cause.** A removed peer is no neighbour, so its vote went, and the majority shrank with it.

**Fix.** The last reading of a former neighbour's clock counts for ten more minutes. Readings are kept by address, as a restarted peer would otherwise vote twice.

**Cost.** If most of a peer's neighbours have just gone, and every clock is then set, that peer follows up to ten minutes late. If right clocks stay away for longer than that, most of the pool's are wrong, and the date follows them.

**Test.** `DateStoriesTest.rightClocksThatStallUntilTheirRemovalDoNotLeaveTheDateToTwoWrongOnes` failed without the fix, with four peers and with five.
