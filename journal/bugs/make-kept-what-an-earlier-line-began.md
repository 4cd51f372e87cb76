# Make kept a target that an earlier line had begun (fronts-6)

**Found by.** A model tester of the clients.

**How it showed.** A recipe's first line wrote a header, and its second was cancelled before it wrote. The target stayed, and the next make called it up to date. A local make deletes it.

**Cause.** Each line is a process of allot, which noted the target's time when it began. Make notes it before the recipe.

**Fix.** `pool.mk` exports that time. Make builds a recipe's environment once, so all its lines get the same value. A line that the pool refuses now sets a changed target aside too.

**Options that we dropped.** Setting every such target aside would also rename a file that shares a phony target's name. Comparing with the start of make would take a file that another rule makes on the side, such as `y.tab.h`, which the next make could then not make again.

**Cost.** Each recipe starts one `date`.

**Test.** `LocalPoolTest.aKilledLineLeavesNoTargetThatAnEarlierLineBegan` fails without the fix. The refused line has no test.
