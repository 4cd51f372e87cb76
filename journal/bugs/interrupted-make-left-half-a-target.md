# An interrupted make left half a target (sdk-11, recheck-gaps-1)

**Found by.** A model tester of the clients and connectors.

**How it showed.** Under the make recipe, Ctrl-C came while a line appended to its target. The next `make` exited with 0, and had counted 40 lines of 50.

**Cause.** Make deletes a half-made target as it is interrupted. Ctrl-C ends only the waiting of `submit --wait`, so the task went on and made the file anew.

**Fix.** `pool.mk` tells allot the line's target. With that, a signal cancels the task and waits for its end. That alone is not enough, as make deletes first and waits afterwards. So a target that the line has changed, and that is still there, is renamed to `TARGET.interrupted-ID`.

It is renamed because allot cannot see whether it is `.PRECIOUS`. We thought of comparing inodes from the signal on, but a quick loop makes the file again before the JVM has run its hook. At first the name had no task id, and a model tester of the mend showed that a second Ctrl-C overwrote the only copy of a precious file (recheck-gaps-1).

**Cost.** A precious target is set aside too. SIGKILL of `allot` still leaves the task running.

**Test.** `LocalPoolTest.anInterruptedMakeLeavesNoTaskAndNoHalfMadeTarget`.

**SIGQUIT (desk-9).** A model tester of the clients showed the same after Ctrl-\\, at which the JVM only prints its threads. It lets no program handle that signal, and `-Xrs` would turn off the shutdown hooks. So for a line of make, the start script leaves a small watcher that turns SIGQUIT into SIGTERM. The threads are still printed. The test is `LocalPoolTest.sigquitEndsALineOfMakeThoughJavaOutlivesIt`.

**Still open.** Make tells a line only one of a rule's grouped targets, in `$@`, so the others are not set aside. A model tester of the clients saw that, and no fix was tried. `LocalPoolTest.norDoesItLeaveTheOthersOfAGroup` is the expected failure.
