# Make built on half a target, or on an empty list (tools-1, tools-6)

**Found by.** A model tester of real tools.

**How it showed.** After a line had crashed, met a limit or been cancelled, the next make took its target for finished. During an outage `$(shell ls data/*)` was empty, and make succeeded.

**Cause.** Make deletes a target only if a signal ended its shell, and allot exits with a code. Make also runs `$(shell ...)` through `SHELL`, and ignores its code.

**Fix.** A target is set aside unless its line chose its own failing code. `$(shell ...)` runs beside make. Allot knows such a call as make holds the other end of its output. We did not go by `ALLOT_MAKE_TARGET`, as newer makes export variables to that function too. A line also gets `MAKELEVEL`.

Looking for the same mistake, we found that a line whose peer dies ran again on its half-made target, so one that appends doubled its rows. The recipe now has `--at-most-once`.

**Test.** `LocalPoolTest.aKilledLineLeavesNoHalfMadeTarget` and `aShellFunctionRunsBesideMakeAndALineKnowsItsLevel`, and `test_make_does_not_repeat_a_line_on_its_half_made_target` in the Slurm trials.

**Cost.** A dead peer now stops the build. A line that itself exits with over 128 counts as killed.
