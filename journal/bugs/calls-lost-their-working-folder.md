# Python calls lost their working folder in silence (day-3 of 0.9.0, and carry-1 and 5)

A model tester of a day's work found it.

**How it showed.** Calls read `data/*.txt` and saved `models/N`. They found no data, saved into a scratch folder that was deleted, and succeeded.

**Cause.** The executor sent no folder.

**Fix.** A call enters the folder that its program had as it was pickled, if the peer has that very folder. The path alone would not do, as each machine may have its own `/home/ann`. So the inode must be the same, and if both see it on a local disk, so must the running kernel. Otherwise the call runs in an empty folder, and fails with `cannot_travel` if it leaves a file there, or lists it while it is empty. An audit hook sees the listings, and is set only in that case. A request with `cwd`, `send` or `collect` has chosen its folder, and a relative `cwd` now starts from the program's.

Sending `cwd` always was the simple way. It would fail every call on a pool with no shared disk, though most calls need no folder. A folder with no permissions would not do either, as `glob` hides the error.

**Cost.** A call that wrote throwaway files to its working folder now writes them to the program's, as in a local pool, or fails. `$TMPDIR` is the place for those. A model tester of the fixes showed the worst of that (carry-1): calls that each used `input.txt` read each other's, and overwrote the user's file, with no error. It stands, as the other choice leaves every relative path wrong or refused, and no check sees what a child process writes.

**What is left.** Where the folder is not shared, `os.path.exists` answers no, and Python has no audit event for that. Nor does the hook see what a child process or a C library lists.

**Tests.** `test_surroundings.py`. `test_a_call_sees_nothing_that_an_earlier_one_left` now litters `$TMPDIR`.

**What failed.** The new code made the program that goes with each task 633 bytes longer, and a call of 250 KB no longer fitted. Its variables now travel as single letters, which took it from 11,490 bytes to 10,193.

The stand-in first lay directly in the scratch folder, so a write to `../models` vanished there (carry-5). It now lies as deep as the program's folder, and all above it is watched too.
