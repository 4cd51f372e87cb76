# Python calls lost their working folder in silence (day-3 of 0.9.0, and carry-1 and 5)

A model tester of a day's work found it.

**How it showed.** Calls read `data/*.txt` and saved `models/N`. They found no data, saved into a scratch folder that was deleted, and succeeded.

**Cause.** The executor sent no folder.

**Fix.** A call still runs in an empty folder, but fails with `cannot_travel` if it leaves a file there, or lists it while it is empty. An audit hook sees the listings. A request with `cwd`, `send` or `collect` has chosen its folder, and a relative `cwd` now starts from the program's.

Sending `cwd` always was the simple way. It would fail every call on a pool with no shared disk, though most calls need no folder. A folder with no permissions would not do either, as `glob` hides the error.

**A design that lost (ff83daf05).** A call entered its program's folder if the peer had that very one, by inode and kernel, as in a local pool. A model tester of the fixes showed its price (carry-1): calls that each used `input.txt`, as the manual's empty folder allowed, read each other's and overwrote the user's file, with no error. It was first kept, as it made ordinary relative paths work. But it traded one silent wrong answer for another, so it was removed.

**Cost.** A program with relative paths must give `cwd`, and a call that leaves throwaway files must use `$TMPDIR`. Each call pays for the hook and a few listings, which was not timed.

**The rest.** `os.path.exists` still answered no, and has no audit event. A call now notes each path that it misses there, and [its caller judges them](../checks-after-a-call.md). A child's listing shows in the folder's time of access.

**What is left.** A child process or a C library that asks for a file by name is told no, unless a shell's own command line names it. On a disk with `noatime`, a child's listing is not seen.

**Tests.** `test_surroundings.py`. `test_a_call_sees_nothing_that_an_earlier_one_left` now litters `$TMPDIR`.

**What failed.** The new code made the program that goes with each task 633 bytes longer, and a call of 250 KB no longer fitted. Its variables now travel as single letters, which took it from 11,490 bytes to 10,193.

The stand-in first lay directly in the scratch folder, so a write to `../models` vanished there (carry-5). It now lies as deep as the program's folder, and all above it is watched too.
