# Files of commands were misread (clients-4, reports-7)

**Found by.** Model testers of the clients, and of faults known from other schedulers.

**How it showed.** A comment after `&&` made the next line's `rm` a task of its own, with no guard. A comment after `&` had the work killed, with exit
code 0. `OUT="a b"` and `cd "$(...)"` were not refused, so later lines ran with an empty variable or in the wrong folder.

**Cause.** Three patterns stood in for a parser, and knew nothing of comments, quotes or substitutions.

**Fix.** `BashParser` keeps one bash that parses texts under `set -n`, and runs none. A command ends where bash wants no more. A `#` begins a comment
if a closing bracket after it still parses. A command is only assignments if an array assignment after it parses. `bash --pretty-print` would have
needed one pass, but it rewrites the commands, so jobs of 0.5.0 could not have been resumed. Wrapping a line in a function is unsafe, as a `}` in it
would run the rest on the sender's machine.

It costs a fork for each line that differs from the earlier ones in more than its names and numbers. With only numbers ignored, 10,000
lines took 31 to 49 s on a machine with a load of 90. Work that a line puts in the background before its last
command is still ended with the task.

**What the fix broke (recheck-jobs-12, recheck-jobs-13).** A model tester of the fixes found two things. A loop of several lines that started its work with `&` was now taken as one command, and succeeded with that work killed, as the list's `wait` was another task. Such a command is refused unless it waits itself. And one stray quote joined all the later lines, parsing the whole text again for each, which took over 30 s for 3,000 lines. An open quote, loop or here-document may now span 200 lines. `aListThatBashWouldReadOtherwiseIsRefusedAndNotRun` and `aStrayQuoteIsNotClosedByAnotherFarBelow` show both.

**Test.** `JobSourcesTest.aCommandIsOneTaskWhateverItsCommentsAndQuotes` and the three tests around it.
