# A line was pasted into shell code of one word (clients-18)

**Found by.** A model tester of the clients.

**How it showed.** With `sh -c ./tests/{}`, the line `x; touch y` ran as code.

**Cause.** An argument counted as code only if it had a space or a shell character.

**Fix.** The word after the `-c` of a shell or Python, or the `-e` of some other interpreters, is code too. A bare `{}` there is allowed, as the line
is then the whole command and meant as one. allot cannot know every program that evaluates an argument, such as `ssh`.

**Test.** `JobSourcesTest.aLineIsNotPastedIntoCodeOfOneWord`.
