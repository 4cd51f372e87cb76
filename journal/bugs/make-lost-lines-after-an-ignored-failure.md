# Make succeeded with a target that lacked lines (fronts-8, recheck-runs-1)

**Found by.** A model tester of the clients, and then one of our first mend.

**How it showed.** A line with `-` exited with 255. Its target was set aside, the next line appended to a new file, and make succeeded. 0.7.0 kept the target.

**Cause.** [Our mend of tools-1](make-built-on-half-a-target.md) took any code over 128 for a kill, and assumed that make then stops.

**What failed.** We first imitated make more closely. `pool.mk` exported the target's time from before the recipe, and a recipe's next line put back what the one before had set aside. The second tester then ignored a recipe's only line, and make succeeded with a report that lacked a failed test. A line cannot know that it is ignored.

**Fix.** Make knows. When a task did not end by itself, allot ends with SIGKILL, and make applies its own rule for a killed line. That also honours `.PRECIOUS`, and the first mend is deleted. Only the codes 129 to 192 stand for signals.

**Cost.** Make reports such a line as killed, after allot's own message, and deletes the target where allot renamed it. If a script stands between make and allot, the signal would not reach make. Allot then renames the target as before, with both faults.

**Test.** `LocalPoolTest.aLineWhoseFailureMakeIgnoresKeepsItsTarget` fails without the fix.
