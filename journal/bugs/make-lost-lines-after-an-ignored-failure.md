# Make succeeded with a target that lacked lines (fronts-8)

**Found by.** A model tester of the clients.

**How it showed.** A line with `-` exited with 255. Its target was set aside, the next line appended to a new file, and make succeeded. 0.7.0 kept the target.

**Cause.** [Our mend of tools-1](make-built-on-half-a-target.md) took any code over 128 for a kill, and assumed that make then stops.

**Fix.** Only 129 to 192 stand for signals. A line cannot see its own `-`, but the recipe's next line knows that make went on. So it puts back what the one before set aside, which that lists in a temporary file.

**Cost.** If an ignored line is killed and is its recipe's last, its target stays aside. Make says so in its output, and builds it again the next time.

**Test.** `LocalPoolTest.aLineWhoseFailureMakeIgnoresKeepsItsTarget` fails without the fix.
