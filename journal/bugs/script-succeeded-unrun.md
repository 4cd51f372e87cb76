# A script with carriage returns succeeded without running

Id: tasks-13. A model tester of running commands found it.

**How it showed.** `#!/bin/bash\recho hello\rexit 3\r\n` succeeded, with no output.

**Cause.** Old Mac line ends were mended only in a text with no newline at all, and editors add one at the end. Bash then read the whole file as one comment.

**Fix.** A script has Mac line ends if its first Unix line holds a carriage return, and is a comment or the only line. Deciding by the first line end alone was
rejected: it would break a Unix script whose first command quotes a carriage return.

**Cost.** A script of one line that quotes a carriage return is now split there, as it already was without a final newline.

**Test.** `CommandTest.aScriptRunsByItsFirstLineAndLeavesTheInputFree`.
