# An interrupted make left half a target (sdk-11, recheck-gaps-1)

**Found by.** A model tester of the clients and connectors.

**How it showed.** Under the make recipe, Ctrl-C came while a line appended to its target. The next `make` exited with 0, and had counted 40 lines of 50.

**Cause.** Make deletes a half-made target as it is interrupted. Ctrl-C ends only the waiting of `submit --wait`, so the task went on and made the file anew.

**Fix.** `pool.mk` tells allot the line's target. With that, a signal cancels the task and waits for its end. That alone is not enough, as make deletes first and waits afterwards. So a target that the line has changed, and that is still there, is renamed to `TARGET.interrupted-ID`.

It is renamed because allot cannot see whether it is `.PRECIOUS`. We thought of comparing inodes from the signal on, but a quick loop makes the file again before the JVM has run its hook. At first the name had no task id, and a model tester of the mend showed that a second Ctrl-C overwrote the only copy of a precious file (recheck-gaps-1).

**Cost.** A precious target is set aside too. SIGKILL of `allot` still leaves the task running.

**Test.** `LocalPoolTest.anInterruptedMakeLeavesNoTaskAndNoHalfMadeTarget`.

**SIGQUIT (desk-9).** A model tester of the clients showed the same after Ctrl-\\, at which the JVM only prints its threads. It lets no program handle that signal, and `-Xrs` would turn off the shutdown hooks. So for a line of make, the start script leaves a small watcher that turns SIGQUIT into SIGTERM. The threads are still printed. The test is `LocalPoolTest.sigquitEndsALineOfMakeThoughJavaOutlivesIt`.

**Grouped targets.** Make tells a line only one of a rule's targets, in `$@`, so the others stayed half made. A model tester of the clients saw that. These remedies were weighed, and only the last was built.

| Option | Outcome |
| --- | --- |
| Set aside whatever has changed in the folder | It would take the finished work of other lines, and files that the user has just edited. |
| Have the next make run the rule again | A recipe that appends would still build on the half-made file. |
| Ask make for all groups when it starts | Every build would read its Makefile twice, and make finds a pattern rule's group only when it searches for that target. |
| **Ask make when a line is left** | Chosen. `make -pq TARGET` prints "Also makes" for both kinds of rule, and a build that is not interrupted pays nothing. |

Under `-q`, make still runs lines that begin with `+`, and remakes included files. So `pool.mk` sets `SHELL` to `true` for that reading. The first version asked again from the next make, but make 4.3 gives a `$(shell)` call none of its command line's variables. The group is now written into the note.

The others' earlier times are not known, and comparing with this machine's clock would be wrong on a file server with another. So all that exist are set aside, unless the task never started. A Makefile's own `$(shell)` calls run once more, and a `+` line of a target with its own `SHELL` can too. The tests are `LocalPoolTest.norDoesItLeaveTheOthersOfAGroup`, which had been an expected failure, and the two that follow it.
