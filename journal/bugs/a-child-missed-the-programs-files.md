# A child process or C library missed the program's files (the rest of day-3)

A model tester found it in 0.9.0, and [the first mend](calls-lost-their-working-folder.md) saw only what Python or a shell's command line asked for.

**How it showed.** `perl -e "exit !-e 'data/a'"` in a call said that there was no such file, and the call succeeded.

**Cause.** Linux has no event for a lookup that fails.

**Fix.** It does remember the name, and `openat2` with `RESOLVE_CACHED` tells a remembered miss from a name that nobody has asked for. Up to 4,000 bytes of the folder's names go with each task. At the task's end its peer asks about each, and refuses its calls if one was missed. Names that Python itself has sought or removed are left out, as those are judged exactly.

**Cost.** A name took 3 to 4 µs. A child that makes and deletes a file with the name of one in the program's folder is refused too.

**What is left.** On tmpfs, a trial found no miss remembered. Linux before 5.12 lacks the flag. Names above the folder, and beyond the 4,000 bytes, are not sent, and Linux may forget a miss when it is short of memory.

**Tests.** An expected failure in `test_surroundings.py` is now a plain test. Two more are expected to fail: one for a file above the folder, and one for a child's throwaway (lines-4).
