# A script with carriage returns succeeded without running

Ids: tasks-13 and connect-9. Model testers of running commands and of the connectors found them.

**How it showed.** `#!/bin/bash\recho hello\rexit 3\r\n` succeeded, with no output. A Windows script with a Unix line put before it kept its carriage returns, and wrote `result.txt\r`.

**Cause.** Old Mac line ends were mended only in a text with no newline at all, and editors add one at the end. Bash then read the whole file as one comment. Windows line ends were judged by the first line alone.

**Fix.** Windows line ends are judged by the first line, the one after a leading comment, and the last. We first removed them always, and a model tester of the fixes showed that this changed the data in a Unix script's here-document (recheck-tasks-5). A script has Mac line ends if its first Unix line holds a carriage return, and is a comment or the only line. Deciding by the first line end alone was
rejected: it would break a Unix script whose first command quotes a carriage return.

**Cost.** A script of one line that quotes a carriage return is now split there, as it already was without a final newline.

**Test.** `CommandTest.aScriptRunsByItsFirstLineAndLeavesTheInputFree`.
