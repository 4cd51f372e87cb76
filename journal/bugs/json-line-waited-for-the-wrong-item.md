# A JSON line waited for the wrong item (jobs-6)

**Found by.** A model tester of jobs.

**How it showed.** A line with the key `parse:7` and `"position": 7` started before `fetch:7` had ended.

**Cause.** The command line put the line's number in place of the position, which also overrules the key.

**Fix.** A line's position stands, and with `after_each` so does the number in its key, as over HTTP. Other keyed lines keep their line's number, since that names the folders of their files today.

**Test.** `PipelinesTest.aLineMaySayWhichItemItIs`.
