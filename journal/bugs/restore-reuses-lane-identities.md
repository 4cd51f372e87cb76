# After a restore, a new lane gets the Unix identity of a forgotten one (ops-2, K45)

**This bug is open.**

**Found by.** A model tester of the operator's tools.

**How it showed.** A lane that was made after a backup wrote a private file. After the restore, the next new lane had its user number and read the file.

**Cause.** The number is the lane's serial, and the next serial is in the view. A restored pool cannot tell that it was restored.

**Options.** None has been built.

| Option | What stands against it |
| --- | --- |
| Leap at random whenever the whole pool starts, as `recover` does | A container has 30,000 numbers, which four starts would use up. |
| A floor from the clock | There are 47 million numbers, so a tick is about 30 s, and a large lane file runs days ahead of it. One wrong clock could use them all. Containers are not covered. |
| A number of its own in `Lane`, from the serial and a hash of the path | It leaves a chance of about 1 in 1,000, and does not cover containers. It is the best so far. |
| A command that marks the restored folders, and so causes one leap | It is as sure as `recover`, but only if the operator runs it. |

Until then, lanes that have an `account` are safe.

**Test.** `LaneStoriesTest.aLaneMadeAfterARestoreHasAnIdentityOfItsOwn`, which is expected to fail.
