# Make kept a target that an earlier line had begun (fronts-6, recheck-runs-4, recheck-calls-7)

**Found by.** A model tester of the clients.

**How it showed.** A recipe's first line wrote a header, and its second was cancelled before it wrote. The target stayed, and the next make called it up to date. A local make deletes it.

**Cause.** Each line is a process of allot, which noted the target's time when it began. Make notes it before the recipe.

**Fix.** A line that did not end by itself now dies of a signal, so make deletes the target by its own rule. [The entry on ignored failures](make-lost-lines-after-an-ignored-failure.md) has the tries before that.

A tester of that mend sent SIGTERM to the line itself, which Java turns into an exit code. That path now ends by a signal too, as `norDoesALineWhoseOwnProcessIsToldToEnd` shows.

**Test.** `LocalPoolTest.aKilledLineLeavesNoTargetThatAnEarlierLineBegan` fails without the fix. A line that the pool refuses has no test.
