# `--json-lines` stored part of a bad file, and dropped `job_lanes` (connect-7, connect-6)

**Found by.** A model tester of the clients and connectors.

**How it showed.** Two different lines with one key left a job of nine tasks that counted as whole. And a task after a job started though a line had
said that another lane's part was to come.

**Cause.** Lines with one key were taken for one task without being compared. Merging a line with the options left `job_lanes` out.

**Fix.** If lines have keys, one more reading compares those that repeat, before anything is sent. A line's `job_lanes` is kept.

**Test.** `JobEndingsTest.aFileWithTwoTasksUnderOneKeySendsNothing` and `aLineCanSayThatItsJobSpansLanes`.
