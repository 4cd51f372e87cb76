# A drain lost earlier attempts' output beside a sound store (keeper-3, also in 0.9.0)

**Found by.** A model tester of the operator's tools.

**How it showed.** A task failed once on a stable peer, with one line of output. That peer was drained, and the line was gone. So were the 49 KB of an attempt that a crash had ended, on a worker too.

**Cause.** A drain waited only for the copies that were owed. A stable peer owes none of short output, and nobody offers the file of a run that died with its peer.

**Fix.** A draining peer offers every file that it does not know to be in the store, a thousand at a time, to [a stable peer](../second-copies-of-output.md). A file's name gives only its task and attempt, and a worker cannot look those up, so the stable peer does. It declines what the result or the store has, and what did not run on the sender's disk. It puts the rest in the store, or else holds it. This needs level 8.

Our first mend handed on only the second copies that a stable peer held, from one list at the drain's start. The general form replaced it.

**Cost.** A drain asks one question for each such file, and after a restart for every file, of which a peer has up to 65,536. With no store it sends up to 1 GiB. It may end 5 s later, as short output gets its file only when its result is overdue.

**Tests.** `test_a_drain_stores_the_output_of_attempts_that_failed_or_crashed` in `test_backup_files.py`, and `SecondCopiesTest`.
